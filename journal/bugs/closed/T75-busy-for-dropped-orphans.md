# T75: in a heal with chains, a node on a limited line was `busy` for 10 to 25 s

- **State:** fixed. It came with the fix of [W114](W114-receipt-for-a-dropped-orphan.md), and was in no release.
- **Found by:** the attack on that fix.
- **How it showed:** A node with one peer was offered half of its cap. After a cut of 25 s it refused 4,780 of 18,249.
- **Cause:** The peer drops the children that it has no room for, and gives no receipts for them. The node took that for a thin uplink.
- **Fix:** A link keeps its order, so the answer to a probe shows that what went before it has arrived. Such a batch no longer counts against the line (`flood/first_hop/arrivals.rs`), and still not as `relayed`. It needs nothing new of peers.
  Nor does a queue that is shrinking give clients a window, unless it is 7 s long.
- **Test:** `busy::children_that_a_peer_drops_do_not_pass_for_a_thin_line`, and the case `busy_for_dropped_orphans_in_a_heal`.
- **Cost:** None. If a peer drops all of the children, clients get under half of the line, since the backlog would otherwise never shrink.
