# Keeping overloaded processors from collapsing

**Status:** current. It adds to [the fair rate](fair-rate.md).

- **The problem.** Under the fair rate, eight starved real nodes took 21 s at p99, and one among sound ones 23 s. `overload-cpu.toml` at its own 32 links took 24 and 25 s, where `c1710f9c` takes 10.7. The limit is 15 s.
- **The choice.** A node that waits for a processor accepts only as fast as receipts come. While every outbound peer reports a delay, a node compares at the slow pace of a stream.
- **The number.** Real nodes take 2 to 7 s, and the scenario 9 to 11 s.

## Starved real nodes

The late payments were accepted in the first 3 s: 50,000 of them, and their first hop took up to 18 s. Admission went by how overdue receipts were, against a round trip that grows with the node's own queue.
In a trace that figure was 0 while 5,500 submissions had no receipt. It now counts them, and allows 256 plus as many as get a receipt in 1.5 s and two of the shortest round trips.

These are the trials `starved` and `starved-one` of [the record of clients' answers](../testing.md#checks), side by side on four shared cores. All rows but the first are dev builds, and the first ran beside other work.

| p99 | Eight nodes | One of four |
|---|---|---|
| Before, a release build | 20.9 s | 23.4 s |
| Before, a dev build | 14.9 s | 4.3 and 10.1 s |
| The window alone | 7.0 s | 6.0 s |
| All changes | 6.7 s | 4.5 s |
| The same at `26d41601`, on three seeds | 6.9, 7.3 and 6.3 s | 2.3, 3.4 and 4.5 s |

The first guess was that `348bc700` had made `busy` late by asking for receipts that are 0.3 s overdue. By that trace the threshold mattered little, but that commit had also dropped the one sign that the queue did not hide.
The 23 s of one node were not reproduced, so that they have the same cause is an inference: that node went on accepting for 8 s while its first hops took over 14 s.

## 32 links

Once the flood was 2 s late, every probe differed. Comparing then took the processors, and the flood fell from 740 kB/s to 320 while clients were cut to half of their usual rate.

`tidewire-lab sim scenarios/overload-cpu.toml --seed 1 --set duration=30s`. *Throughput* is what was accepted in the surge, over the usual rate, and must be 1.4.

| Variant | p99 | Throughput |
|---|---|---|
| Before | 25.7 s | 1.02 |
| A: the first fair rate allows for the usual flood, and a surge is judged over 3 s | 18.9 s | 1.09 |
| A, and less patience at an origin that has surged | 17.9 s | 1.11 |
| A, and no hedging for as long as the reported delay | 20.7 s | 1.16 |
| A, and slow comparing once the node has a limit and sees the lateness itself | 14.0 s | 1.32 |
| A, and slow comparing once two in three peers report 0.7 s | 11.1 s | 1.58 |
| Slow comparing from half of the patience on, if every peer reports a delay | 13.5 s | 1.37 |
| **That, and A** | 10.7 s | 1.42 |
| The same, also at nodes that have fallen behind | 12.9 s | 1.62 |

Two in three would let a siege slow its victim's search for an honest peer, so every outbound peer must agree. Of A only the first half was kept, since the second changed few origins' verdicts.
The whole scenario then gave this. Seeds 3 and 4 are from some commits later, and took no part in the choice.

| Seed | p99 | Throughput | Resumed after | Before |
|---|---|---|---|---|
| 1 | 11.3 s | 1.51 | 3 s | 25.1 s, 1.02, 7 s. `c1710f9c`: 10.7 s, 1.35, 10 s |
| 2 | 10.0 s | 1.51 | 7 s | 24.4 s, 1.00, 11 s |
| 3 | 9.1 s | 1.60 | **11 s** | Without only the slow comparing: 16.5 s, 1.09, 10 s |
| 4 | 9.5 s | 1.60 | 5 s | |

**Cost.** Strangers that make every listener report a delay can make nodes compare less often. The newest stamps are then probed once a second. That attack was not run.

## Many small origins: not solved

`overload-small-origins.toml` takes 26 and 27 s on seeds 1 and 2, as before. About 900 payments, or 11 s of the capacity, are accepted in the 3 s before most origins have shut.
Up to two in five of the bodies that then come by request are duplicates, probably since announcements queue for longer than short IDs are remembered. Four in ten origins see no lateness themselves, and so keep their usual rate.

| Variant, on seed 1 | p99 |
|---|---|
| Less hedging, which took stalled requests from 23,500 to 1,300 | 29.5 s |
| That, and a surge judged over 3 s | 27.4 s |
| Those, and an origin's own surge makes reports plausible and cuts its reserve | 25.0 s |

None was kept. A brake at the first sign would accept less, but [raised false alarms](fair-rate.md#what-we-built-on).
