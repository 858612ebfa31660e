# N32: a backlog never crossed a thin legacy line if the bridge's node kept finding damage

- **State:** fixed. The fix for [L27](bug-L27-bridge-and-damage.md) had caused it.
- **How it showed:** With a status whose `damage_found` kept changing, and a legacy node that sent ten payments a second, the thirtieth had not crossed after a minute.
- **Cause:** The bridge put off starting over only while a whole batch was waiting. A line that is slower than the bridge never fills one, and each new link begins at the start of the pool.
- **Fix:** It also waits until the legacy node has sent its pool. That shows by a payment that is newer than the link, or by 5 s of silence.
- **Test:** `a_backlog_crosses_a_thin_legacy_line_though_the_node_finds_damage_again_and_again`.
- **Cost:** What damage takes while the legacy pool is being read crosses again only after that.
- **Limit:** The legacy protocol marks no end. A payment that is dated ahead to just the time of the link, or a stall of 5 s, ends the wait early. So does a `busy` from the node.
