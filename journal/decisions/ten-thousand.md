# Ten thousand real nodes: what the slowest machine costs

**Status:** current.

- **The problem.** Kestrel's stand-in is 10,000 to 20,000 nodes at 7,000 tx/s, and a 90 s partition healed in 30 s. The first design [had carried 3,000 tx/s](fleet-runs.md). We could afford one try, on 256 rented machines of 8 cores.
- **The choice.** Run [with no proxy](fleet-real-network.md), 40 nodes to a machine, leave out the six machines that were slowest in a trial beforehand, and judge by the last node.
- **The number.** 10,000 nodes carried 7,000 tx/s, and lost nothing. The last node had a transaction after 4.4 s at p99 with 8 links, and 7.0 s with 32 and faults, where the aim was 3 s.
  **Their heal took 44 s at half that rate, which breaks the promise.** One or two machines set each of these figures, and the trial had not found them.

All of it is `6b4470a`, one run each. Delays were made between five sites, and traffic went through tunnels that use the machines' own cores. [The page of results](../../results/archive/0.1.0/README.md#fleet-many-machines) has the reports.

## The runs

| Nodes | tx/s | | Last node at p99 | Overhead (listeners, dial-only) | Outcome |
|---|---|---|---|---|---|
| 10,000 | 7,000 | 8 links | 4.38 s | 5.13 B (10.57, 2.33) | Complete |
| 10,000 | 7,000 | 32 links, 100 nodes killed, and one machine's power cut | 6.98 s | 5.62 B (11.19, 2.75) | Complete, and no OK lost in 140 restarts |
| 10,000 | 3,500 | Halves, cut for 95 s | 41.9 s during the heal | 1.097 bytes for each gained | **Healed in 44.4 s.** 272 nodes lacked something at 30 s, and 14 when the run ended |
| 2,000 | 7,000 | Halves, **cut for only 79 s** | 5.9 s during the heal | 1.083 | Healed in 16.6 s. The cut came 20 s late, so this does not show the 90 s |
| 20,000 | 3,000 | Steady | 24.3 s | 8.01 B (15.20, 4.30) | Complete, but **void**: one machine started its nodes 16 s after the load |

From 8 links to 32, overhead grew by 5.9% at listeners, and by 17.8% at dial-only nodes, against an aim of 15%. Only the run at 32 links had faults, and those cost duplicates and repairs.
The harness took 0.13 cores of a machine, beside its nodes' 2.15.

[The simulator had predicted](fleet-real-network.md#the-prediction-for-10000-nodes) 1.35 and 1.10 s, and 4.6 and 4.4 B. It was a tenth to a fifth low on bytes. It has no slow machines, and so was far out on time.

## Who was last

*Lag* is the median time from an OK, anywhere, to a machine's last node. The last column merges the same run again without those machines' results. It explains the figures, and does not replace them.

| Run | Lag at the median machine | The slowest | What was wrong with it | Without it |
|---|---|---|---|---|
| 8 links | 0.95 s | 2.3 s, and last for 73% of transactions | The hypervisor took 33% of its cores | p99 2.04 s |
| 32 links | 0.85 s | 4.2 s, and last for 78% | Its network. The harness's own pings, which pass no node, were 189 ms late, and TCP sent 102 segments a second again | p99 4.15 s, and 1.78 s at the median |
| The heal of 10,000 | | Two, 36 and 41 s behind | The hypervisor took 31% of each | Healed in 34.8 s, with 195 nodes late |
| 20,000 | 1.03 s | 12.9 s | It was one of those two, and was still busy with the run before | p99 2.63 s |

**Are 32 links slower than 8?** They were in [the first design's run](fleet-runs.md), at every machine. Here the median machine is a tenth of a second quicker at 32, and 54% busy against 49%.
The worse p99 comes from one machine's network, and from the nodes that restarted. Why that one machine's packets were late at 32 links and not at 8 is not known.

**The heal is short of processor time, and not only at those two.** The median machine was 93% busy in it, and 168 of 250 were over 90%. Each has 40 nodes that all fetch 166,000 transactions at once, so a node has a fifth of a core.
The 2,000 nodes had half a core each and a larger backlog, and took 17 s. On hardware of its own a node would have more than either, but that is an argument, and the promise is not shown at this size.

## The rehearsals

Each was on 16 machines, or on 8 for the last, packed like the large run. Raw reports were kept only of `5b39aa9`.

| Commit | Nodes, tx/s | Run | Outcome |
|---|---|---|---|
| `c3257c0` | 800, 7,000 | 32 links, 100 kills and a power cut | **Overloaded** at 50 nodes to a machine: p99 4.48 s, listeners 13.6 B. No OK lost. The runs after it first **failed to start**, on ports still in use |
| | 800, 7,000 | 8 links | Passed: 1.54 s, 5.36 B |
| | 1,600, 3,000 | Steady | 1.59 s, with one machine overloaded |
| | 640, 3,500 | Partition | **Healed in 39.3 s**, for one slow machine |
| `5c06984` | 640, 7,000 | 32 links, 100 kills and a power cut | 3.00 s and **7.16 B**, with 22% of the nodes restarted. No OK lost |
| | 640, 7,000 | The same with 6 kills; 8 links | Passed: 1.83 s and 5.42 B; 1.26 s and 5.35 B |
| | 1,280, 3,000 | Steady | Passed: 1.25 s |
| | 640, 3,500 | Partition | Passed: healed in 21.1 s |
| `5b39aa9` | 640, 7,000 | 32 links, 6 kills and a power cut; 8 links | Passed: 2.71 s and 5.95 B; 1.32 s and 5.29 B. Dial-only nodes grew by **17.9%** |
| | 1,280, 3,000 | Steady | Passed: 1.27 s |
| | 640, 3,500 | Partition | Passed: healed in 20.8 s |
| | 128, 7,000 | Partition | Passed: healed in 16.5 s |

One more fleet of 256 machines was started, and lost before anything had run on it.

## Wrong guesses

- **That a trial of three seconds finds the slow machines.** The one that spoilt three runs had 5% of its time stolen in the trial, and 33% two minutes later. Each run should be followed by a new choice, made from its own gauges.
- **That a heal of 21 s on 16 machines left enough margin.** [The first design's runs](fleet-runs.md#ten-thousand-nodes-at-the-full-rate) had already taught that a rehearsal does not meet the slowest machine. The heal needs about 25 nodes to a machine, and so 400 machines.
- **That 20 s between runs was enough.** The slowest machine took 33 s over its digests.
- **That a scheduled cut is punctual.** The last one was queued behind the release of half of the machines.
