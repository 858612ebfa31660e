# Where a catch-up's time goes, and what readiness cannot do without

**Status:** superseded by [one-cover](one-cover.md).

## The problem

After a cut of 90 s, 30 real nodes at 1,200 tx/s held everything within 8.6 s, and refused 404s for 19 s. `stories/after_a_heal.rs` shows the same among 18 nodes.
In its trace, once the last payment had come, covering all peers took 2.4 s, covering them again 2 s, the falling doubt 1.7 s, and the last look 1 to 2 s.
Each cover waited for the few slices that had been in flight at the peer's answer. Only the next whole comparison asked for those again.

## What was tried

The heal is the time from its last payment until all nodes are ready, on two seeds. The start is the node-seconds without a digest in the simulator's `nor_do_they_race_the_flood_meanwhile`, on three.

| Change | Heal, s | Start | Verdict |
|---|---|---|---|
| None | 6.9, 7.4 | 295, 263, 271 | |
| **A node that has only fallen behind takes no last look** | 5.5, 5.3 | | Chosen. It replaced the special case of a want of room |
| **The last 64 open slices are asked for alone, every 0.2 s** | | 231, 252, 256 | Chosen. Overhead rose from 34.6 B to 35.1 B on the first seed |
| Both | 4.8, 3.3 | 232, 251, 273 | |
| A whole comparison every 0.2 s | | 284, 268, 268 | No gain beyond the noise |
| A comparison waits only for the ranges that are open | | 283, 273, 292 | The same |
| No second cover, with or without offering gains | 7.5, 7.0 | | No gain, since the last look then waited as long. Without both, four stories get a wrong answer |
| No offering of gains | 6.9, 7.4 | | Two stories of `late_stamps.rs` fail. It had been [kept by reasoning alone](every-difference.md) |
| No last look, and no wait for the doubt to fall below 5 | 4.1, 4.7 | | No story failed. But a peer that is catching up would then vouch |

**A wrong guess** was that the second cover was the cost. It and the last look's wait for quiet run side by side, so removing either gains little.

**Not built: a 404 in the middle of a heal, on the peers' "no" alone.** Clients are promised 503 from a node that knows that it is behind. And every node then forwards every question, so in a large network the fuel runs out, which is a 503 again.

Without its tests, readiness went from 5,284 lines to 5,111, where 3,200 was the aim. [Guessing who a peer is](who-settles-a-debt.md) was the only machine found needless.

## Two faults that a change of timing showed

- Two nodes that dial each other handed a caveat back and forth, five times, after its cause had gone. It is no longer passed back to the only peer that passed it on.
  A first version also held back that peer's own caveat. Seed 115 of `busy` was then late, as were 7 of 60 such worlds against 5, so the narrower rule was taken.
- A node with two slots had four outbound votes on the time, since a full peer takes no slot. Two told a time three hours ahead, and two lasting peers could never outvote four.
  It stayed refuted, and all eight nodes of `tumult` refused for good. A word now counts for fewer than twice the node's slots and pins. One node whose clock is refuted can still hold up peers that all catch up together.

## Measured at `5326d0bc`

| Check | Result |
|---|---|
| The oracle's 11,000 seeds from 8000000 | No wrong 404 or digest. One wrong `/readyz` ([W187](../bugs/open/W187-ready-though-behind.md)), and 12 worlds with needless refusals. Seven were called late by a mistake of the judge |
| Its next 9,000, at `4afa2262` | No wrong answer. 11 with needless refusals, and [4 late](../bugs/open/T175-late-in-four-worlds.md) |
| World 960474 on real nodes (W203) | 10 of 10 passed. In an earlier batch beside a build, 2 passed and 8 were starved |
| The audit's `tumult`, two at a time | 8 of 8 passed |
| One listener's doubt, a minute after a heal | 0 of the 14 other nodes refuse |
| `audit/misses.py`: just accepted by a peer, and served | 600 of 600 |
| A 404 on loopback, and with one peer 200 ms away | 18.5 and 211 ms at the median, 20.3 and 220 ms at p99 |
| 5,000 misses a second | 1.69 MB/s. Delivery at p99 took 202 ms, against 200 |
| One peer of 32 frozen for 14 s | No 503 in 1,100 |
| `scenarios/checks.toml`, a few commits earlier, on a crowded machine | Every limit kept: 406 ms at p99, and 126 MB |

Ordinary life is 30 real nodes on four cores for 11 minutes, with churn, a rolling restart, a cut and a surge. The share of 503s at healthy nodes, where 5% are allowed, in one run each:

| Payments that spend another wallet's | Seed | Fresh 404s | Old 404s | Digests | Verdict |
|---|---|---|---|---|---|
| None | 1 | 3.3% | 3.2% | 5.6% | Over the limit |
| | 2 | 1.3% | 1.7% | 4.4% | Passed |
| | 3 | 0.9% | 1.0% | 1.9% | Passed |
| 2% | 1 | 6.5% | 5.0% | 15.8% | Over the limit |
| | 2 | 14.4% | 15.9% | 40.8% | Over the limit |
| | 3 | 2.9% | 4.4% | 10.1% | Over the limit |

In the four that were over, the recorder also stood still for 3 to 4 s, so the trial gave no verdict. No run had a wrong 404 later than 10 s after a heal.

Seed 2 with 2% was run again with a trace, on five other cores, and refused 2.1% of fresh 404s and 11.9% of digests. Of the seconds in which a ready node was partial, 72% had a lasting debt ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md)).
Most were from two listeners that left while three nodes were catching up. One had shown parts of the flood's slices, and the other 13,248 payments of a slice that grew to 14,789.
In 15%, a peer that was catching up had just delivered an old stamp, which stops digests for 8 s.

**Tried and undone:** asking a peer that says that it is stopping for a snapshot, in the commit "Try asking a peer that is stopping for a snapshot". No story that we wrote told the two builds apart for long.
Among 30 real nodes, of which one was retired or restarted every 3 s, 32% of digests were refused with it and 12% without. That is one run of each on crowded cores, and the difference was not traced.
