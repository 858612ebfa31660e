# W53: a clock that was behind by more than a `ttl` still lost debts

- **State:** fixed. A random search found it, as an attack on [W46](W46-debts-and-a-clock-that-is-behind.md).
- **How it showed:** A real node's clock was three hours behind. It was linked with a payment's only holder for 6 s, and that was killed. Once the clock was right, the node answered 404 and gave a digest.
  In stories it also forgot within half a second what a linked peer had shown before the clock was set back.
- **Cause:** A node asks about no stamp that is more than a `ttl` ahead of its clock. So the peer showed nothing of the real present, and that answer replaced its earlier one.
  And if the clock was behind by over two, there was nothing at all to compare, so that the absence could end between two ticks.
- **Fix:** A peer that has been linked at such a time may hold anything, until it has been covered by a right clock. If it leaves before, all stamps from before the node's return are unproven. No absence ends while the clock is refuted.
- **Test:** `protocol: so_is_what_a_peer_may_hold_while_that_clock_is_behind_by_more_than_a_ttl`, which fails without either part. The real node now says `not_ready` until the holder is back.
- **Cost:** If a listener leaves for good at such a time, or over 64 links end, the node refuses 404s and digests for those stamps until they expire, as in [T33](T33-unproven-for-a-lifetime.md). It is ready meanwhile.
- **Attacked:** For a debt that never ends, with 300 random stories of five nodes and a `ttl` of 60 s: clocks up to 30 h out, restarts, new keys, cuts, and a listener that leaves for good.
  In 192 some stamps were unproven 20 s after the clocks were right. After 220 s more, with or without restarts, every node that was left was whole, with no debt and nothing unproven.
