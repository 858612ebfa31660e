# W1: a node denied accepted payments while it said itself that it was behind

- **State:** partly fixed. Three cases are [still open](#still-open).
- **How it showed:** After a pause, a cut, a full disk or an overload it answered 404 and `clock`, and passed off digests as whole.
- **Cause:** Having caught up was latched for the API.
- **Fix:** One rule for W1 to W8, H5 and H15, in `repair/readiness.rs` and the folder beside it: a node denies, and says that it is ready, only while it has [present proof](../docs/promises.md#what-ready-means) that it is whole.
  Later holes have their own files: [W23](bug-W23-full-node-forgets.md), [W33](bug-W33-debts-met-by-others.md), [W35](bug-W35-denied-behind-a-full-peer.md) and [W40](bug-W40-backlog-among-shared-payments.md).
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
  [The threat model](../docs/threat-model.md) lists what a liar can do.
- **Failed attempts:**
  - Knowing a backlog by counts alone. After an even split both sides hold as many, and real nodes stayed ready through a heal of 300,000.
  - One list of open ranges for pauses and absences. A hundred simulated nodes that stood still for 250 ms every few seconds never became whole.
  - Believing any peer that doubles a node's history. One stranger could have taken a young network out of service.
  - Comparing every second while a backlog is still coming. On a line of 160 kbit/s a heal took 760 to 870 s in place of 620.
  - Letting the last doubt of every peer that left count for 10 s. That kept 400 nodes under churn in doubt for good.
- **Attacked:** with stories, with the simulator under churn, long paths, wrong clocks and liars, and with real nodes of 0.1.0 beside this version. `protocol: hearsay.rs` has the tests of the five holes that were closed:
  debts that were only counts, a relaying peer that restarted, a first debt that was recorded late, sources that were all full or behind, and round trips of 1.3 s.

## Still open

Each has an expected failure in `protocol: unproven.rs`.

1. **Digests and listings leave out a payment whose stamp is [unproven](bug-W33-debts-met-by-others.md)** (`nor_is_a_pool_without_it_passed_off_as_whole`). Its only holder must have left while the node was comparing with it,
   and other payments must have met all its counts and samples. It lasts until that holder is in reach again.
2. **Such a node vouches,** so a peer that never heard from the holder answers 404 (`nor_is_it_denied_by_a_node_for_which_that_one_vouches`).
3. **A peer that has long been linked slowly delivers old payments that no count or sample shows,** and the node denies the rest meanwhile (`nor_if_it_has_been_linked_for_long`). See [W40](bug-W40-backlog-among-shared-payments.md).

**No fix of the first two keeps both promises,** that nothing is denied which a peer has shown, and that all nodes agree once the faults are over.
A peer describes a range and leaves for good. The node comes to hold more there. If the peer's were among those it must answer, and if one was not it must not. To tell for every choice of the node's payments takes about
as many bits as a list of the peer's, and the peer may leave after any shorter message. With a hash of 32 bits, some subset fits by chance once the node has a few dozen more.

So the choice is between a rare wrong digest and a needless 503 that lasts a lifetime. Demanding the same hash before a node is whole was tried, and `a_peer_that_held_the_same_as_the_others_or_was_in_their_flood_may_leave_at_any_moment` fails.
Among 60 simulated nodes, with 5% of the clients' clocks wrong, eight and six listeners that died during the others' catch-up, in two runs, left two and eight nodes with unproven stamps, though nothing was missing. With right clocks they left none.
If those nodes did not vouch, their peers would wait too. If they only refused digests and listings, which is one more condition in `CaughtUp::holds_within`, they would do so for two hours, as would any node whose `debts.txt` was damaged.
That has not been tried on real nodes.
