# W106: while most of its peers say that it is earlier, a node serves and keeps what has expired

- **State:** open only if two or more outbound votes, and most of them, share the earlier time: see [the clock rules](../../decisions/clock-rules.md). Otherwise the node now answers 503 (the case `expired_is_served_on_one_peers_word`). `a_node_should_serve_nothing_expired_though_most_peers_share_a_wrong_time` is expected to fail.
- **State at `c1710f9c`, which the rest describes:** open, since no fix is possible.
- **Found by:** the fix of [L45](../closed/L45-fast-clock-deletes.md), whose cost it is.
- **How it showed:** A node with a right clock has only peers that are behind, or lie. Its expiry stands still until they are outvoted, their time has caught up, or they have been gone for a lifetime. It is not ready meanwhile, and revives nothing that it was about to delete.
- **Cause:** It hears and reads just the same if both of its own clocks gain, or were ahead from the start, and those peers are right. Then it may neither hide nor delete.
- **Fix:** None is possible, since the two histories demand opposite answers, and keeping comes first. A 503 for such payments would withhold a living payment from its payee in the second.
- **Test:** `protocol: whatever_all_peers_say_a_right_clock_expires_on_time` is expected to fail. `whatever_all_peers_say_a_right_clock_expires_nothing_early_and_revives_nothing` and `half_of_them_keep_in_view_nothing_that_has_expired` show the limits.
- **Narrowed:** The second history does not exist for a time before 2020, which is what a machine shows that has lost its clock. Such a word holds back nothing (`protocol: peers_with_such_a_clock_keep_nothing_in_view_and_stop_a_node_only_while_they_are_there`).
  It does exist for peers that step back after they have confirmed the clock: all may have been ahead, and they put right.
- **Cost:** None.
