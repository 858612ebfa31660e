# W1: a node denied accepted payments while it said itself that it was behind

- **State:** fixed, [the last cases](#unproven-stamps) at a high price in availability, which is [T33](T33-unproven-for-a-lifetime.md).
  It has no row among the known issues, since each denial that is left has its own: [W35](W35-denied-behind-a-full-peer.md), [W40](W40-backlog-among-shared-payments.md), [W47](W47-debt-settled-behind-a-balancer.md) and [W48](W48-backlog-that-comes-by-other-peers.md).
- **How it showed:** After a pause, a cut, a full disk or an overload it answered 404 and `clock`, and passed off digests as whole.
- **Cause:** Having caught up was latched for the API.
- **Fix:** One rule for W1 to W8, H5 and H15, in `repair/readiness.rs` and the folder beside it: a node denies, and says that it is ready, only while it has [present proof](../../../docs/promises.md#what-ready-means) that it is whole.
  Later holes have their own files: [W23](W23-full-node-forgets.md), [W33](W33-debts-met-by-others.md), [W35](W35-denied-behind-a-full-peer.md) and [W40](W40-backlog-among-shared-payments.md).
- **Test:** `node: absence.rs`; `protocol: absence.rs`, with stories of random faults; the case `paused_node_denies_what_it_missed`.
- **Cost:** Two new messages, Doubt and Unfed, and small files. And time in which the answer is 503. These are from one run of four or five real nodes, 20 ms apart, at 500 tx/s, until `/readyz` was next seen at 200:

  | After | 503 for |
  |---|---|
  | A start together | 0.9 to 1.2 s |
  | A pause of 0.3 to 1.9 s | 0.4 to 0.6 s. Reads wait that out, for up to 1 s |
  | A pause of 2.5 to 13 s | 3.3 to 5.3 s |
  | A cut of 1 s | Not at all |
  | A cut of 5 to 25 s | From at most 2.7 s into it, until 3.3 to 5.8 s after it |
  | A restart, with an old, empty or damaged folder | 3.2 to 5.3 s |
  | The same with half of the clients' clocks up to 130 s wrong, at 1,000 tx/s | 35 s, and 17 s after a partition |

  Wrong clocks and churn together cost most. In the simulator, with a fault every 2.5 s among 50 nodes, a return took up to 82 s. In one run of `churn.toml` on 16 nodes whose clocks were up to 14 s wrong, none was vouched for in five minutes.
  [The threat model](../../../docs/threat-model.md) lists what a liar can do.
- **Failed attempts:**
  - Knowing a backlog by counts alone. After an even split both sides hold as many, and real nodes stayed ready through a heal of 300,000.
  - One list of open ranges for pauses and absences. A hundred simulated nodes that stood still for 250 ms every few seconds never became whole.
  - Believing any peer that doubles a node's history. One stranger could have taken a young network out of service.
  - Comparing every second while a backlog is still coming. On a line of 160 kbit/s a heal took 760 to 870 s in place of 620.
  - Letting the last doubt of every peer that left count for 10 s. That kept 400 nodes under churn in doubt for good.
- **Attacked:** with stories, with the simulator under churn, long paths, wrong clocks and liars, and with real nodes of 0.1.0 beside this version. `protocol: hearsay.rs` has the tests of the five holes that were closed:
  debts that were only counts, a relaying peer that restarted, a first debt that was recorded late, sources that were all full or behind, and round trips of 1.3 s.

## Unproven stamps

- **How it showed:** A payment's only holder left while a node was comparing with it, and other payments met all its counts and samples. Or `debts.txt` was damaged.
  The node refused the 404, since the stamp was [unproven](W33-debts-met-by-others.md). But its digests and listings passed for whole without the payment, and it vouched, so its peers answered 404.
- **Fix:** `CaughtUp::holds_within` refuses any range that touches unproven stamps. And a node tells its peers of them, by the message Caveat (`readiness/caveats.rs`). They count there too, unless another outbound peer is whole and has no caveat.
- **Test:** `protocol: caveats.rs`; `a_node_whose_debts_are_damaged_denies_nothing_from_before_and_still_serves`. The case `full_disks_share_a_slice` now asks both nodes, for digests too. It fails before the fix, and passes after.
- **Cost:** One more message, which is never sent while nothing is unproven. And the needless refusals of [T33](T33-unproven-for-a-lifetime.md) now take digests and listings away, for up to a lifetime. `/readyz` is as it was.
- **Not covered:** A node that has a whole outbound peer which knows nothing of it. That has never heard from the holder, and is among [the exceptions](../../../docs/promises.md#what-ready-means).
  A caveat is only of peers that have gone, so it does not tell of what a linked one is still delivering.
- **Attacked:** With strangers, rings, restarts and retirements, which found [T39](T39-caveats-that-stay.md). With caveats ignored, four of its stories fail. With digests given over unproven stamps, the node's test does.

**No fix keeps both promises,** that nothing is denied which a peer has shown, and that all nodes answer once the faults are over.
A peer describes a range and leaves for good. The node comes to hold more there. If the peer's were among those it must answer, and if one was not it must not. To tell for every choice of the node's payments takes about
as many bits as a list of the peer's, and the peer may leave after any shorter message. With a hash of 32 bits, some subset fits by chance once the node has a few dozen more.

So the choice was between a rare wrong digest and a needless 503, and a wrong answer is worse. Demanding the same hash before a node is *whole* would take `/readyz` away too. That was tried, and
`a_peer_that_held_the_same_as_the_others_or_was_in_their_flood_may_leave_at_any_moment` fails.
