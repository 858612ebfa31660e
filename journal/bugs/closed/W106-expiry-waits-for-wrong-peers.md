# W106: while most of its peers say that it is earlier, a node serves and keeps what has expired

- **State:** fixed. What has expired by the node's own clock gets 503, whatever its peers say: see [time-service](../../decisions/time-service.md). The tests are `a_node_serves_nothing_expired_though_most_peers_share_a_wrong_time` and the case `expired_is_served_among_clocks_that_were_always_slow`. The rest of this page is from before that.
- **State at `c1710f9c`, which the rest describes:** open, since no fix is possible.
- **Found by:** the fix of [L45](L45-fast-clock-deletes.md), whose cost it is.
- **How it showed:** A node with a right clock has only peers that are behind, or lie. Its expiry stands still until they are outvoted, their time has caught up, or they have been gone for a lifetime. It is not ready meanwhile, and revives nothing that it was about to delete.
- **Cause:** It hears and reads just the same if both of its own clocks gain, or were ahead from the start, and those peers are right. Then it may neither hide nor delete.
- **Fix:** None is possible, since the two histories demand opposite answers, and keeping comes first. A 503 for such payments would withhold a living payment from its payee in the second.
- **Test:** `a_node_should_serve_nothing_expired_though_most_peers_share_a_wrong_time` is expected to fail. `whatever_all_peers_say_a_right_clock_expires_nothing_early_and_revives_nothing` and `half_of_them_keep_in_view_nothing_that_has_expired` show the limits.
- **Narrowed:** The second history does not exist for a time before 2020, which is what a machine shows that has lost its clock. Such a word holds back nothing (`protocol: peers_with_such_a_clock_keep_nothing_in_view_and_stop_a_node_only_while_they_are_there`).
  It does exist for peers that step back after they have confirmed the clock: all may have been ahead, and they put right.
- **Cost:** None.

## The attempt that was built after `16d6c9c3`

Testing against a record of clients' requests showed it on real processes: two of three outbound peers came back ten minutes behind, and a payment was served 30 s after its expiry.

- **Fix:** A quorum no longer settles the time against both of the node's clocks if an outbound peer still confirms them, or if most have confirmed them and now tell a time before one that they had told (`upheld` in `clock/bounds.rs`). That is a dispute, and gets 503.
- **Test:** The case `expired_is_served_among_slow_clocks`, and `protocol: a_quorum_leaves_a_confirmed_clock_in_dispute_if_one_peer_upholds_it_or_their_time_has_gone_back`.
- **Wrong guess:** That "peers had confirmed the clock before" would do. They had in [L45](L45-fast-clock-deletes.md) too, where both clocks gain and the payments are alive.
- **Cost:** If the node was ahead along with its peers, and only most of those are put right, it refuses living payments until its own clock is put right. It is unready meanwhile, and they serve them.
- **What is left:** All outbound peers are behind, and have been since the node started, or have fallen behind slowly. Or the node is new, and has nothing but its wall clock. It then reads just what a node does that is ahead of right peers.
  503 would be true in both, but the API promises that such a node serves by its peers' time, and `fast_clock_deletes_though_all_peers_refute_it` checks that.
