# T253: a trickle of imports kept a new node unready for 30 s

- **State:** fixed. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** Its peers were given 40 old payments a second by imports. It had their pool after 1 s, and was ready after 25 to 38 s.
- **Cause:** The copy of the pool earned each peer 30 s of belief in a backlog. For so long, any old payment from it counted as more of that backlog.
- **Fix:** Covering a peer in a catch-up cuts that credit to just under the threshold (`Deliveries::covered`).
- **Test:** `a_trickle_of_imports_does_not_keep_a_newcomer_unready` and the case `trickle_of_imports_keeps_a_new_node_unready`.
- **Cost:** None was seen.
- **First taken back:** With the same fix (`3bf8daf7`, `9a21b084`), `so_does_one_that_gets_receipts_from_a_dead_end` was late. That story is marginal, later failed without the fix too, and now passes with it.
- **Wrong guess:** That the node was spending its allowance for a trickle, which is 30 s too. A trace showed that it lacked nothing overdue. A first story passed, since its pool was too small to earn that much.
