# T72: one offer from a stranger that hangs up stops a seed's 404s until expiry

- **Kind:** `not_ready` without need
- **Summary:** Diallers that claim a payment and leave stop the 404s and digests of a listener without outbound peers, until expiry.
- **State:** open. It came with [one record for each peer](../../decisions/one-record-for-each-peer.md). No answer is wrong, and the nodes stay ready.
- **Found by:** the attack on that change.
- **How it showed:** A seed with no outbound peer had one dialler. A stranger offered one slice, and left after 0.4 s. Both nodes then refused all 404s and digests, also after restarts. Six strangers did the same beside five diallers.
- **Cause:** Without an outbound peer, inbound ones count in every rule. One of two is no minority, so what it showed is a debt, and nothing ends that but expiry.
- **Fix, in part:** A *stranger* is an inbound peer that has linked since the node's last lapse, is not pinned or known to be back, and has brought it nothing (`readiness/gate.rs`). While an older peer is whole and has nothing overdue, no number of them makes the node unready.
- **Failed attempt:** Letting a stranger leave no debt ended it, but gave wrong 404s ([W161](../closed/W161-what-most-diallers-showed.md)), and was undone.
- **Test:** `protocol: strangers_that_claim_something_and_leave_stop_no_404s_of_a_seed_whose_older_dialler_is_whole`, `its_lie_should_not_outlast_it_by_minutes` and the case `one_word_of_a_stranger_who_leaves` are expected to fail.
  An honest dialler that shows its payments and dies looks just the same. Give a seed an outbound peer, or [forgive its debts](../../../docs/runbook.md#a-node-is-not-ready).
- **Second failed attempt:** Dropping only the debt of a stranger whose link had lasted over 3 s, in which an honest one would have delivered. The first story passed, and W161's failed. A dialler that is cut off keeps its link for 10 s, and delivers nothing either.
