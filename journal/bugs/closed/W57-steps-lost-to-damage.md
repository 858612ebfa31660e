# W57: damage or a full disk took the record of the clock's steps

- **State:** fixed. It was what [W54](W54-second-step-ahead.md) had left, and has been shown only in unit tests.
- **How it showed:** One bit of `clock-steps` was flipped, or no file could be made. The next start then hid by a later setting of the clock than one by which it had accepted.
- **Cause:** A damaged line was passed over, and the file was only ever saved by way of a draft.
- **Fix:** The last time that the node believed stands in for damaged lines. The file has a spare, as `debts.txt` has.
- **Tests:** `node: nor_does_it_after_damage_to_the_record_of_the_steps` and `nor_if_no_file_can_be_made`. Each fails without its part.
- **Cost:** A spare of 1 KiB. After such damage a lone node can serve what has expired by its stepped clock for up to a lifetime more.
- **Attacked:** 48 lone real nodes with a `ttl` of 10 s had two steps, and were stopped or killed. `clock-steps`, which 35 had by then, was flipped, cut, zeroed, emptied, kept from having a draft, or left alone.
  None denied a payment from between the steps in two restarts. 16 did before W54's fix. A disk that is really full was not tried.
  With the usual `ttl`, and `expiry` removed by hand seconds after the steps, 11 of 20 answered 404, just those whose `clock-steps` was missing or sound. So a lost `expiry` is not made up for, as [L35](L35-damaged-time-is-believed.md) says.
- **Since [L42](L42-downtime-passes-for-a-correction.md)** all such evidence is in `expiry` and its copy. The tests are now `node: no_damage_to_one_copy_loses_anything` and `it_is_saved_even_if_no_file_can_be_made`.
