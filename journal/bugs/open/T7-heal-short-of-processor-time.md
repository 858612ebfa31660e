# T7: a heal takes over 30 s if processors are short

- **Kind:** Late payments
- **Summary:** Nodes that are short of processor time can take over 30 s to heal a partition. Networks of 3,200 and 10,000 had not healed after 49 s.
- **State.** Partly fixed. The run of 10,000 nodes has not been repeated, so nothing shows that it is cured. Eighty real nodes do worse than before: see [T37](T37-long-heal-collapses.md).
- **How it showed.** [10,000 real nodes](../../decisions/ten-thousand.md) with a fifth of a core each took 44 s to heal a cut of 90 s at 3,500 tx/s. Other fixes then [made heals dearer](../../decisions/cost-of-the-fixes.md):
  40 simulated nodes with 0.15 of a core took 43 s and turned a fifth of submissions away, where `4d7d72a` took 24 s.
- **Cause.** Each side must take in the other's backlog with what the load leaves of its processors. And much of that was wasted. [Sweeps](../closed/N9-old-stamps-hide-a-backlog.md) listed the whole backlog with every peer, and
  [readiness](../closed/W1-denials-while-behind.md) compared it again. Nodes that had finished did both to those that had not, and pulled from them on speculation. That delayed the flood, which made more to compare.
- **Fix.** Both wait while a node admits a backlog and its outbound peers' answers queue. Afterwards it spares the peers that say that they are catching up (`repair/strain.rs`).
  Those 40 nodes take 29 s, with no `busy`. The test's 32 take 23 s in place of 37, with a quarter of the pulls.
- **Test.** `nodes_with_under_a_fifth_of_a_core_do_not_spend_it_on_searching_each_other`. What is left is shown by `nodes_that_are_short_of_processor_time_heal_in_thirty_seconds`, which is expected to fail:
  `fleet-partition.toml` on 16 simulated nodes with 0.08 of a core each, at a cost that stands for the peak. They carry the load itself in time, and lose nothing.
- **Cost.** A quarter of a node's outbound peers can put off its readiness and some of its sweeps for 20 s, and most of them for 90 s if it is short of processor time: see [the threat model](../../../docs/threat-model.md#what-is-not-defended).
- **Failed attempts.** Counting only what outbound peers deliver left out the listeners, which get much from inbound ones: 44 s. Waiting only for the node's own catch-up still collapsed on one seed of two: 43 s.
  Sparing peers for 30 s whatever the queues, and going by a single slow peer, took seed 5455 of the search from 21 s to 36.
  Keeping sweeps off the youngest stamps changed nothing.
- **Attacked.** The wait was first allowed a minute, and needed no hostile outbound peer. With two honest listeners of eight on jittery lines, one stranger that sent 150 old stamps a second made a dialler's
  heal take 53 s, where it took 3 s without the jitter. It now ends after 20 s (`old_stamps_and_two_jittery_peers_do_not_make_a_heal_late`). That cost the 40 nodes above nothing on two seeds, and with 15 s they took 31 and 34 s.
  That limit then let longer heals collapse: see [T37](T37-long-heal-collapses.md).
  The same attack can still hold a lone payment with an old stamp beyond 10 s, if the flood has missed it and only an inbound peer has it. By reading, the wait closes no range, so it gives no proof that was not earned.

## Since the stream

`strain.rs` is gone, and comparisons yield to [the stream](../../decisions/stream.md). Simulated nodes with 0.13 of a core now heal within 30 s, and with 0.115 in 33 to 36 s. Eighty real nodes are no faster than with `c1710f9c`, so this stays open.

[Later rules](../../decisions/one-thing-at-a-time.md#results) have the present figures, and the simulated heal on an eighth of a core is in time. But [640 nodes on 16 machines](../../decisions/full-size.md) did not heal at the peak, so this stays open.

[The rules for chains](../../decisions/chains-in-a-heal.md) were tried against this too. They save bytes, but the processors stay full, and the test still fails. A profile of real nodes showed no single cost to remove.

[A profile by callers](../../decisions/crowded-heals.md) showed several, which are now smaller. The simulator charges nothing for most of them.
