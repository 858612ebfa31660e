# How many nodes to a machine

**Status:** current.

> **These runs were of the first design** (`d40050c` and before). [The archive](../../results/archive/real.md) has their figures.

- **The problem.** Ten thousand real nodes have to share machines. Delivery time runs to the last node, so one machine that falls behind sets every percentile.
- **The choice.** Pack for the slowest machine in two hundred, try each for three seconds beforehand, and lower the rate before packing tighter.
- **The number.** With the median machine 77% busy, three of 218 fell up to 17 s behind, and the run failed. At 67 to 69%, with the four slowest left out, 10,000 nodes kept every promise that was tested, at 3,000 tx/s.

## Every packing that was tried

| Nodes on each machine of 8 cores | Machines | tx/s | Machines busy | Outcome |
|---|---|---|---|---|
| 40 | 16 | 7,000 | 70% | Steady traffic passed. A heal at that rate does not fit |
| 40 | 132 | 7,000 | | Complete, but p99 was 5.7 s |
| 76 | 132 | 3,000 | The busiest 92% | Complete, but missed its aims. A heal failed even at 2,000 tx/s |
| 46 | 16 | 7,000 | The busiest 85% | Passed, as a rehearsal of the next |
| 46 | 218 | 7,000 | 77% at the median | **Failed:** three machines fell behind |
| **66** | 152 | 3,000 | 67 to 69%, the busiest 89% | Kept the promises of steady traffic |

## What a machine can carry

The steady load fits five nodes to a core, and a heal at the full rate does not. The nodes took 1.6 cores of eight, and the rest of the 70% was the proxy, the tunnels and the disk.
Even so, this is the better place for a heal of 100 nodes, which on one machine measures the machine. It found [a fault that saturation had hidden](partitions.md#the-small-side).

## Size has costs of its own

On 132 machines, 5,280 nodes ran at 7,000 tx/s and 10,032 at 3,000. Both were complete, and both missed aims that 640 nodes had met with ease. I had expected only the median to grow.

| | 640 nodes | 5,280 |
|---|---|---|
| Arrivals that the flood missed | 0.10% | 0.34% |
| Changes of upstream peer for each node, in 25 s | 0.4 | 5 |
| Sketches; announcements | 0.09 B; 4.55 B | 0.51 B; 5.26 B |
| To the last node, p90; p99 | | 3.3 s; 5.7 s |

The simulator had the repair bring a tenth as much, because [its machines were never slow](stragglers.md). At 76 nodes to a machine nothing was left for a heal, even at 2,000 tx/s.

## <a id="ten-thousand-nodes-at-the-full-rate"></a>A rehearsal does not meet the slowest machine

A rehearsal on 16 machines passed with the busiest at 85%. The full run on 218, packed the same at 46 nodes each, failed.

- The same three machines were too slow in each run. Their nodes took a fifth to two fifths more CPU.
- [A node that reads late makes itself later](slow-nodes.md), with 36 to 51 B of duplicates for each transaction.
- One such node [never passed on a transaction that it had accepted](custody.md).
- At 32 links the healthy machines slowed too, from 2.3 s to 5.4 at the median, while at 8 they held at 2.9. I do not know why. Starving 11 of 220 nodes on one machine slowed the rest by two fifths.
- I ran three scenarios back to back on the same ports, and the slow machines' leftovers voided the last.

By the slowest machine's pace, the full rate needs about 35 nodes to a machine, and so 290 machines.

## Predicting the load

A node takes 0.59% of a machine, and 0.147% more for each 1,000 tx/s, so most of its cost is in keeping 32 links. For 66 nodes on each of 152 machines that predicts 68%. The median came to 67 and 69%, and the busiest to 89%.

- No partition was run. A rehearsal at 75 nodes to a machine had healed in 42.6 s with every core full, though a later one at 66 took 23.8 s.
- The run missed the aims of 12 B and 15% growth. I had kept them from the peak, though probes cost the same at any rate.
- 32 links were slower than 8: 3.2 s at the median against 2.7, where the simulator has 2.4 and 2.5. I suspect the tunnels between machines. It was not traced.
