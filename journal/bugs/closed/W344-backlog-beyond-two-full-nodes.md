# W344: a backlog that was crossing two full nodes was denied after the further one died

- **State:** fixed. It was what was left of [W333](W333-backlog-beyond-a-dead-carrier.md).
- **Found by:** Testing of the fixes of denials.
- **How it showed:** A node had pulled 1,150 of 10,000 payments through a row of two. The second was killed. After 20 s the node gave 404s and a digest without the rest. If the holder died instead, only the digest was wrong.
  Or the holder died, and its only carrier started afresh, which settled the debt.
- **Cause:** What a circuit had shown was its *first carrier's* debt. So it counted only once that had left, and ended when that was back, though it never held those payments.
- **Fix:** It is a debt as soon as the circuit ends, and of no peer (`readiness/uncrossed.rs`). It ends when its fingerprints are proven, or when a later circuit along the same links has covered the far end.
  The timer for ended circuits, and the rule about their carrier's doubt, are gone.
- **Test:** `nor_once_a_further_carrier_has_gone_until_that_is_back`, `nor_if_its_carrier_is_back_with_an_empty_folder`, and the cases `backlog_beyond_two_full_nodes_is_denied` and `wiped_carrier_settles_what_lay_beyond_it`.
- **Cost:** A crossing that is broken off and then goes another way leaves [T33](T33-unproven-for-a-lifetime.md) if no guess proves its fingerprints. So did [a restart](T292-restart-beyond-a-full-node.md), and [a carrier that got room](T304-carrier-gets-room.md). Of 300 fresh worlds of the oracle, one is newly left with an unproven slice, most likely for this reason (seed 20310010).
