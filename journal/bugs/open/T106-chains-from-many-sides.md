# T106: the chained backlogs of many nodes heal late

- **Kind:** Late payments
- **Summary:** Over long lines, the chained backlogs of many nodes can take over 30 s to heal.
- **State:** narrowed, and still open over long lines. Nothing is lost. 0.1.0 has it too.
- **Found by:** testing of the core.
- **How it showed:** Nine nodes dial one listener, and each has a wallet that spends its last payment. After a cut of 90 s at 2,250 tx/s, over round trips of 300 ms, the heal was not done after 72 s,
  on idle lines and processors, and a node could fall ever further behind. At 900 tx/s it took 47 s, and without parents 16 s.
- **Cause:** The holders gain each other's chains while they deliver their own. So a holder often has no more in a slice than the listener, and its sample is held, though its own chain is still lacking there.
  Such a claim is *speculative*, and was dropped for want of budget or of a turn. Without parents that leaves a hole for a sweep. In a chain, the hole holds up all that follows, and keeps the peer's pulls near its oldest orphan.
- **Fix, in part:** In a catch-up, while a peer delivers and has orphans that wait, its claims up to their newest parent are no longer speculative (`Claim::suspect`).
  In stories, nine nodes at 900 tx/s now take 24 to 31 s, where one seed took 50 s, and 20 s without parents. At 2,250 tx/s they take 31 to 36 s, and 26 s without parents. Over round trips of 100 ms they take 13 s.
- **What is left:** The case now ends, but took 43 to 49 s in one run on crowded processors. Twenty nodes over round trips of 400 ms still take over 50 s. Holders still take turns at each slice. That a node with a full room of orphans gains too slowly was suspected too, and was not looked into.
- **Tried,** on a few seeds of those stories:
  - Not asking that the peer delivers: about 3 s better, but a peer that has long been full could then be asked in vain for slice after slice.
  - Letting a peer with orphans pull slices that another owes: 32 s in place of 50 by itself, no steady gain beside the fix, and peers that hold the same would send it twice.
  - Stopping its pull at the first such slice: 68 s. Reaching four times as far beyond its oldest orphan: 61 s. Giving it every turn: 42 s, and no gain beside the fix.
- **Test:** `chains_from_many_sides::the_chains_of_nine_nodes_heal_in_time`. `and_those_of_twenty_over_long_lines` and the case `chains_from_many_sides_never_catch_up` are expected to fail.
- **Cost:** None in a heal without orphans. With them, some filters are sent in vain. In one simulation of `wallets-partition.toml` with 16 nodes at 2,000 tx/s, the wider rule that was tried first sent 3% more filters
  and 8% more pulls, hashed 1% more IDs, and healed in the same 6 s.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.

## Since the stream

With [the stream](../../decisions/stream.md), the story of nine nodes passes, and that of twenty over long lines still fails. `wallets-partition.toml` on 80 real nodes and 16 cores took 47.7 s in one run.

[Later rules](../../decisions/one-thing-at-a-time.md#chains) keep the sides' floods apart until they can be admitted. The story of twenty nodes over long lines still fails.

[The rules for chains](../../decisions/chains-in-a-heal.md) lift a peer's limit near the catch-up, which was one of the causes here. With them the case passed in its one run. The story of twenty nodes still fails: with their first form, each lacked 10,000 to 24,000 of 72,000 after 30 s.

**Traced again.** Of twenty suppliers most owe nothing at any moment. They wait for each other's slices, or stand at the limit that their orphans set.
`f305db6e` lets a supplier that keeps adding to what others have delivered pull the same slices at once. The nodes then lacked 11,000 to 16,000 after 30 s, in place of 18,000 to 38,000.
It was removed, since the story is still late, and suppliers of one side would all send the same. The limits are the next thing to try.
