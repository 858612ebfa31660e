# T253: a trickle of imports keeps a new node unready for 30 s

- **State:** open. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** Its peers were given 40 old payments a second by imports. It had their pool after 1 s, and was ready after 25 to 38 s.
- **Cause:** The copy of the pool earned each peer 30 s of belief in a backlog. For so long, any old payment from it counted as more of that backlog.
- **Test:** `a_trickle_of_imports_should_not_keep_a_newcomer_unready` and the case `trickle_of_imports_keeps_a_new_node_unready` are expected to fail.
- **Attempt, taken back (`3bf8daf7`):** Covering a peer cut its credit to just under that threshold. Both tests passed. But `so_does_one_that_gets_receipts_from_a_dead_end` was then late, also with a narrower form. That story is marginal, and later failed without this change too, so it is worth trying again.
- **Wrong guess:** That the node was spending its allowance for a trickle, which is 30 s too. A trace showed that it lacked nothing overdue. A first story passed, since its pool was too small to earn that much.
