# T66: a node whose clock is 70 s ahead is unready for 30 s after a heal

- **State:** fixed.
- **Found by:** the audit's `spanned`.
- **How it showed:** Under 2,000 tx/s, such a node held everything within 5 s of a heal, and said for 30 s that it was comparing its pool. With a right clock it was ready in 2 s. So it was on `9969ad98` too.
- **Cause:** To that node all new traffic looks old, so its last look never ended, as in [T55](T55-start-among-wrong-clocks.md). And a peer does not say what is in flight in its own flood's slices.
  So the node pulled those at once, raced the flood for a quarter of all that was new, and took that for a backlog.
- **Fix:** That of T55. And what a peer describes of its own present counts as in flight, if that is not the node's (`Zones::mark_present`).
- **Test:** `protocol: a_node_whose_clock_is_ahead_is_soon_whole_under_load`; the case `clock_ahead_stays_unready_after_a_heal`.
- **Cost:** Such a node pulls what the flood has really missed there 1.5 s later, which is about when any other does.
