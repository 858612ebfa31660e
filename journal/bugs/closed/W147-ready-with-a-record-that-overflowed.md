# W147: a node was ready in the middle of a backlog that had not fitted in its record

- **State:** fixed.
- **Found by:** [the search with an oracle](../../../docs/simulator.md#the-search-with-an-oracle).
- **How it showed:** In seed 1002350, behind a capped peer. It denied nothing.
- **Cause:** A record that had overflowed kept the node from denying, but did not count as overdue, so the node was ready.
- **Fix:** It counts as overdue if all trusted peers have such a record. Counting each, or covering its peer anew during the catch-up, made a starved heal later in the simulator.
- **Test:** `protocol: a_catch_up_does_not_end_with_a_record_that_has_overflowed`.
- **Cost:** The node is then unready until it has covered them again.
