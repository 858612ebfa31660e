# The first design's flood: one near upstream peer and one at random

**Status:** superseded.

> **Of the first design.** This code is gone, and [the mesh](mesh.md) has replaced it. The full entry, with its tables, is in `9624f89`.

- **The problem.** Announcing on every link costs 138 B for each transaction at 32 links, even with 4-byte IDs. Reconciling with one peer at a time costs the same at any number of links, but [takes 7 s](baselines.md).
- **The choice.** Every node had everything announced by two upstream peers, one near and one drawn at random. The repair fetched what they missed.
- **The number.** That cost 7.5 B, and took 1.2 s at p99 on 120 nodes and 3.4 s on 60,000.
- **The lesson.** One source is too few, and near sources alone split the network into islands.

## What still holds

- **One source for each listener is too few.** The nodes form rings with trees hanging from them. Half of everything came by the repair, in 11 s.
- **Near peers are fast, and make islands.** Two near ones gave the best median. But on 120 nodes they took 3.9 to 5.2 s at p99 on each of five seeds,
  against 1.2 s with one drawn at random. On 3,000 nodes they lost nothing, so a large run alone would have hidden it.
- **Each further source costs 2 B.** A third bought 0.2 s on 120 nodes, and next to nothing on 3,000.
- **The length of a batch has no sharp optimum.** From 40 ms, halving it bought 0.1 s for 0.8 B, and doubling it saved 0.5 B for a quarter of a second.
- **The repair must not race the flood.** Comparing slices that were 1 s old was slower and costlier than waiting for 2 s. Each second beyond that was a second
  more for whatever the flood had missed.

## How it was measured

At `19e2c12`, with 32 links and 7,000 tx/s, one change and mostly one run at a time. Five seeds of the defaults gave 1.15 to 1.21 s.

```sh
tidewire-lab sim scenarios/peak.toml --seed 1 --warm-up 8s --duration 15s
tidewire-lab sim scenarios/peak.toml --seed 1 --warm-up 3s --duration 3s --nodes 3000 --set network.listening=0.3
```
