# W266: a kill and a small step back of the clock revived an expired payment

- **State:** fixed.
- **Found by:** testing of what the documents admitted and did not list.
- **How it showed:** A node was killed, and its clock set back by 20 s. It served a payment again for 14 s that had got 404.
- **Cause:** A start went on hiding from the saved time, which can be a quarter of `max-clock-error` old.
- **Fix:** It adds the record's age by the machine's uptime, up to the longest time between two saves.
- **Test:** `protocol: a_kill_and_a_small_step_back_bring_back_nothing_that_was_hidden_since_the_last_save`, and the case `kill_and_step_back_revive_an_expired_payment`.
- **Cost:** If the clock was ahead and has been put right, the node hides up to 30 s more than it had, as it would have had it run on.
- **Not built:** To add the whole age. After a long downtime, a clock that was ahead and has been put right would have hidden living payments that no answer had ever called expired.
