# W362: an idle dialler's first batch, sent during a stop, was denied after the restart

- **State:** fixed. It was left of [W351](W351-what-came-during-a-stop.md).
- **Found by:** testing of the fixes of denials.
- **How it showed:** Of 1,000 payments, 488 got 404 once the dialler had died.
- **Cause:** A stopping node admits nothing, so the dialler stayed a stranger, whose names beyond the quota are dropped.
- **Fix:** That of [T291](T291-blind-debt-after-a-stop.md).
- **Test:** The case `first_batch_of_a_dialler_during_a_stop_is_denied`.
- **What is left:** By reading, a stranger's are still dropped if the whole table is full.
- **Cost:** None.
