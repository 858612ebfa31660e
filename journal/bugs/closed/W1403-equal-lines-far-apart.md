# W1403: equal payloads that lay far apart became one payment

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** One run of `submit` gave two equal lines one ID, with 210,000 others between them, under a parent that was stamped 100 s ahead. Both packages did the same.
- **Cause:** A client remembers the last stamps of 100,000 to 200,000 payloads. That is enough while the clock moves stamps on, but an inherited stamp stands still.
- **Fix:** For each parent's stamp, a client also keeps the highest stamp that it has made ahead of the clock. Whenever it may forget, that becomes the floor for that parent's children.
  - *Rejected:* one floor for all, which would have stamped unrelated payments 100 s ahead. And to forget nothing that is still ahead, which can be 24 million entries.
- **Test:** The case `equal_lines_far_apart_become_one_payment`; `equal_payloads_far_apart_are_two`, for all three clients; `a_stamp_that_is_forgotten_is_not_made_again_and_moves_no_other_parents_child`.
- **Cost:** One look-up in a table that is nearly always empty, for each payload.
