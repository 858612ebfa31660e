# N32: a backlog never crossed a thin legacy line if the bridge's node kept finding damage

- **State:** fixed, but for the two cases under "Still open". The fix for [L27](bug-L27-bridge-and-damage.md) had caused it.
- **How it showed:** With a status whose `damage_found` kept changing, and a legacy node that sent ten payments a second, the thirtieth had not crossed after a minute.
- **Cause:** The bridge put off starting over only while a whole batch was waiting. A line that is slower than the bridge never fills one, and each new link begins at the start of the pool.
- **First fix:** It also waited until the legacy node had sent its pool, as shown by a payment that is newer than the link, or by 5 s of silence.
  But the legacy protocol marks no end. A stall, a payment that is dated ahead to the time of the link, or a `busy` from the node ended each link at the same place.
- **Fix:** Each time that the bridge starts over for damage, it gives the next link twice as long, whatever those signs say (`legacy_pool.rs`). That begins at 5 s, and again after a link that has lasted half a `ttl`.
- **Test:** `a_backlog_crosses_a_thin_legacy_line_though_the_node_finds_damage_again_and_again`, the two after it, and those in `legacy_pool.rs`.
- **Cost:** What recurring damage takes crosses again up to a minute after the legacy pool has been read, or up to a quarter of the `ttl` after the last start if old stamps keep coming.
- **Still open:** A minute without an old payment passes for the end. And a backlog that takes over a quarter of the `ttl` can still be cut short.
  Both need damage to be found during every link. Waiting longer would put off what the damage has taken, which must cross again within half the `ttl`.
  `nor_should_a_stall_of_over_a_minute` and the test after it are expected to fail.
- **Attacked:** A real node had a record damaged every 2 s, while a backlog of 150 came over a thin line: steadily, with stalls of 12 s, or with a third dated ahead. Its end crossed within 24, 74 and 62 s, and all that the damage had taken within a minute more.
  The models of stalls, stamps ahead and `busy` each fail under the first fix's rule, and if the patience does not double.
