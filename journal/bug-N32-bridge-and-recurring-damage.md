# N32: a backlog never crossed a thin legacy line if the bridge's node kept finding damage

- **State:** partly fixed. The fix for [L27](bug-L27-bridge-and-damage.md) had caused it.
- **How it showed:** With a status whose `damage_found` kept changing, and a legacy node that sent ten payments a second, the thirtieth had not crossed after a minute.
- **Cause:** The bridge put off starting over only while a whole batch was waiting. A line that is slower than the bridge never fills one, and each new link begins at the start of the pool.
- **Fix:** It also waits until the legacy node has sent its pool. That shows by a payment that is newer than the link, or by 5 s of silence.
- **Test:** `a_backlog_crosses_a_thin_legacy_line_though_the_node_finds_damage_again_and_again`.
- **Cost:** What damage takes while the legacy pool is being read crosses again only after that.
- **Limit:** The legacy protocol marks no end. A payment that is dated ahead to just the time of the link, or a stall of 5 s, ends the wait early. So does a `busy` from the node.
  The bridge then starts over at the next damage, so a backlog may still not cross if both keep coming.
- **Expected to fail,** in `bridge: bridge.rs`: `a_stall_does_not_pass_for_the_end_of_the_legacy_pool` and `nor_does_a_payment_that_was_dated_ahead_to_the_time_of_the_link`.
  They show the wrong decision, and not a whole crossing. The `busy` has no test, and is known only from the code.
