# N32: a backlog never crossed a thin legacy line if the bridge's node kept finding damage

- **State:** fixed.
- **How it showed:** With a status whose `damage_found` kept changing, and a legacy node that sent ten payments a second, the thirtieth had not crossed after a minute.
- **Cause:** The bridge put off starting over only while a whole batch was waiting. A line that is slower than the bridge never fills one, and each new link begins at the start of the pool.
- **First fix:** It also waited until the legacy node had sent its pool, as shown by a payment that is newer than the link, or by 5 s of silence.
  But the legacy protocol marks no end. A stall, a payment that is dated ahead to the time of the link, or a `busy` from the node ended each link at the same place.
- **Second fix:** Each time that it started over, it gave the next link twice as long. A stall of over a minute, or a backlog that took over a quarter of the `ttl`, was still cut short.
- **Earlier fix:** Damage ends no link. The bridge reads its node's pool anew, and so knows just which of the payments that the legacy node had sent are gone. Their children wait.
  A second link reads the legacy pool until it has brought those (`bridge/src/replay.rs`). So nothing has to guess where that pool ends, and the guessing is deleted.
- **Its cost:** About 50 B for each payment in the pool, and a second link while something is missing. If peers have mended the node, the legacy pool is no longer read again at all.
- **With only one link:** The bridge has to start over for what is really gone, and at first did so at once, each time. It now keeps each link twice as long as the last, from 8 s up to a quarter of the `ttl` (`without_a_second_link_each_first_one_gets_further_into_a_backlog`). What was lost crosses that much later.
- **Fix:** The bridge asks for a second link at its start, and ends with status 1 if it is refused three times. The doubling of links is deleted: [the bridge's second design](../../decisions/bridge-without-a-clock.md).
- **Test:** `a_bridge_does_not_run_if_the_legacy_node_grants_only_one_link_at_a_time`, `damage_never_has_the_bridge_give_up_its_legacy_link`, and the case `bridge_runs_though_payments_could_not_cross`.
