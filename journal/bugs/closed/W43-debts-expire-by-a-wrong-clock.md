# W43: a start with the clock ahead made a node forget its debts

- **State:** fixed. It has been shown only in a story.
- **How it showed:** A payment's only holder showed it to a node and left. The node restarted with its clock three hours ahead. Five seconds after that was put right, it denied the payment.
- **Cause:** Debts expired by the time that hiding goes by, which after a start is the wall clock's. Hiding can be undone, but that could not, and `debts.txt` was emptied at the first tick.
- **Fix:** The last run's debts are kept as they were, in `debts.txt` too, for as long as hiding is further ahead of deleting than clocks may differ. If the time moves back meanwhile, they are owed again. Until then what has expired of them holds nothing up.
- **Tests:** `protocol: a_start_with_the_clock_ahead_does_not_let_a_debt_expire`, with the clock refuted or not, and with a second start. `one_that_did_expire_while_the_node_was_down_holds_nothing_up` guards the other side.
- **Cost:** After a long downtime that the node cannot measure, a debt that has ended stays in `debts.txt` until peers have confirmed the time, which takes 10 s.
- **Attacked:** In the random stories of [W46](W46-debts-and-a-clock-that-is-behind.md), also with the debtor's clock ahead. No debt was lost unless half or more of the node's peers were as far ahead. Its test fails with the fix undone.
