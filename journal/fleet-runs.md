# How many nodes to a machine

> **These runs were of the first design** (`d40050c` and before). [The results](../results/archive/real.md) have their figures.

**The problem.** Ten thousand real nodes have to share machines. Delivery time runs to the last node, so one machine that falls behind sets every percentile.
**The choice.** Pack for the slowest machine in two hundred, try each for three seconds beforehand, and lower the rate before packing tighter.
**The number.** With the median machine 77% busy, three of 218 fell up to 17 s behind, and the run failed. At 67 to 69%, with the four slowest left out, 10,000 nodes kept every promise that was tested, at 3,000 tx/s.

## Sixteen machines

The steady load fits five nodes to a core, and a heal at the full rate does not. The nodes took 1.6 cores of eight, and the rest of the 70% was the proxy, the tunnels and the disk.
Even so, this is the better place for a heal of 100 nodes, which on one machine measures the machine. It found [a fault that saturation had hidden](partitions.md#the-small-side).

## Size and rate apart

On 132 machines, 5,280 nodes ran at 7,000 tx/s and 10,032 at 3,000. Both were complete, and both missed aims that 640 nodes had met with ease. I had expected only the median to grow.

| | 640 nodes | 5,280 |
|---|---|---|
| Brought by the repair | 0.10% | 0.34% |
| Changes of upstream peer for each node, in 25 s | 0.4 | 5 |
| Sketches; announcements | 0.09 B; 4.55 B | 0.51 B; 5.26 B |
| To the last node, p90; p99 | | 3.3 s; 5.7 s |

The simulator had the repair bring a tenth as much, because [its machines were never slow](stragglers.md). At 76 nodes to a machine nothing was left for a heal, even at 2,000 tx/s.

## Ten thousand nodes at the full rate

A rehearsal on 16 machines passed with the busiest at 85%. The full run on 218, packed the same at 46 nodes each, failed.

- The same three machines were too slow in each run. Their nodes took a fifth to two fifths more CPU.
- [A node that reads late makes itself later](slow-nodes.md), with 36 to 51 B of duplicates for each transaction.
- One such node [never passed on a transaction that it had accepted](custody.md).
- At 32 links the healthy machines slowed too, from 2.3 s to 5.4 at the median, while at 8 they held at 2.9. I do not know why. Starving 11 of 220 nodes on one machine slowed the rest by two fifths.
- I ran three scenarios back to back on the same ports, and the slow machines' leftovers voided the last.

By the slowest machine's pace, the full rate needs about 35 nodes to a machine, and so 290 machines.

## Ten thousand nodes at 3,000 tx/s

A node takes 0.59% of a machine, and 0.147% more for each 1,000 tx/s, so most of its cost is in keeping 32 links. For 66 nodes on each of 152 machines that predicts 68%. The median came to 67 and 69%, and the busiest to 89%.

- No partition was run. A rehearsal at 75 nodes to a machine had healed in 42.6 s with every core full, though a later one at 66 took 23.8 s.
- The run missed the aims of 12 B and 15% growth. I had kept them from the peak, though probes cost the same at any rate.
- 32 links were slower than 8: 3.2 s at the median against 2.7, where the simulator has 2.4 and 2.5. I suspect the tunnels between machines. It was not traced.

## The first trials of the tools

These ran on one busy machine as four hosts, mostly with 24 nodes at 1,000 tx/s. They say nothing about speed, and the limit on overhead is meant for 7,000 tx/s.

| Hosts | Scenario | Outcome | Figures |
|---|---|---|---|
| Playbook, loopback | `fleet-peak`, 6 links | fail: `overhead` | Listeners 17.0 B, all 11.8; `testnet` gave 16.3 and 11.1. A try before it failed to find Python |
| Playbook, loopback | `default` | overloaded | No verdict broken |
| One of 500 | `fleet-peak`, 10,000 nodes | incomplete | 499 machines missing, as they were |
| Namespaces | `fleet-outage`, 6 links | overloaded | Nothing lost; p99 20.8 s and 72% `busy`, with the harness up to 0.9 s late |
| Namespaces | `fleet-peak`, 8 links | overloaded | p99 5.4 s; listeners 17.7 B |
| Namespaces | `fleet-peak`, 32 links, a kill | fail: `overhead` | p99 1.05 s; listeners 16.8 B, all 11.6, and 30.9 B of headers |
| Namespaces | `fleet-partition` | pass | Healed in 8.5 s; 1.039 bytes for each gained |
| Namespaces | `fleet-outage` | overloaded | No verdict broken. Caught up 4.0 s after the outage, and 9.2 s after the real cut |
