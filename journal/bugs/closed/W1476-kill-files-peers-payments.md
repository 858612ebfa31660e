# W1476: a kill can make dead letters of peers' payments

- **State:** fixed. No release had it.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **How it showed:** A gateway was killed, and stayed down for a `ttl`. With syncs of 20 ms, 3 kills of 16 filed 120 to 380 payments that its peer had sent it.
- **Cause:** The pledge was complete only up to the first own payment that awaited its sync, and a start took all beyond that for pledged.
- **Fix:** Ahead of each write to the log, the pledge lists which of those are the node's own. A short pledge, and any that is written anew, goes in one write with its head, so a kill cannot come between the two. See [the decision](../../decisions/false-letters.md).
- **Test:** The case `kill_makes_dead_letters_of_other_nodes_payments`, and `a_pledge_from_the_middle_of_a_sync_makes_letters_of_what_awaited_that_and_not_of_peers_payments_in_between`.
- **Cost:** 16 B of the head. A start that also finds damage, or over 32,768 that awaited one sync, goes by the range as before.
