# Steering `busy` by the measured delay and one fair rate

**Status:** current. It supersedes [saying-busy](saying-busy.md). The rules for starved nodes have [since changed](overloaded-processors.md).

- **The problem.** Nodes voted on symptoms, and then shut all clients out alike. Beside one flooding gateway, the other nodes refused 48 to 62% of their submissions. A fivefold surge took up to 17 s.
- **The choice.** Listeners measure how long their peers need for what is new. While most report a delay, each node accepts its usual rate, and one shared rate on top. [The reference](../../docs/protocol.md#overload) has the rules.
- **The number.** The other nodes now refuse none in the simulator, and 5% on real nodes. At 1.5 times the capacity, p99 is about 6 s and nine tenths of the capacity are used.

## What we built on

An earlier trial replaced every detector with one controller: samples of fresh IDs, one rate for all origins, a brake at the first sign, and a simpler ack clock.
It was fairer, but said `busy` needlessly far more often, let slow strangers shut listeners, and took 14.5 s for a fivefold surge without its brake. A drop probability as in PIE, and a window for each origin, had lost before it.

We kept its samples and its shared rate, and added two ideas:

1. **A lag is a time to clear, and not an age.** An age grows by under a second a second however large the surge, and goes on growing after the load has been cut.
2. **The fair rate comes on top of the usual rate.** A false alarm, such as a heal could raise, then costs a steady load nothing, and service resumes as soon as a surge ends.

## Results

Simulated, with `tidewire-lab sim scenarios/overload-NAME.toml --nodes 24 --outbound 8 --rate 250 --set load.mean_size=1600`, on seeds 21 to 23. The starts' p99 is also of seeds 24 to 26.
*Used* is what was accepted during the overload, over the nominal capacity. The old rules were not run beside these.

| `NAME` | p99 | Used | Resumed after |
|---|---|---|---|
| `mild-surge`, 1.5 times the capacity | 6.0 to 6.7 s | 85 to 92% | 4 to 7 s |
| `mild-start` | 4.9 to 7.4 s | 82 to 91% | 3 to 10 s |
| `fivefold-surge` | 10.6 to 11.7 s | 80 to 87% | 4 to 5 s |
| `fivefold-start` | 13.2 to 14.0 s, and **16.1 s** once | **76** to 81% | 7 to 9 s |
| `one-gateway` | 9.4 to 11.2 s | 97 to 105% | 3 s |
| `small-origins`, without the flags, on seeds 1 and 2 | **26 and 28 s** | | Too late on one |

The next figures are from some commits before the last.

| Real nodes | Before | After |
|---|---|---|
| `overload-mild-surge.toml`, with the flags above: p99, used, resumed | 5.6 s, 90%, 4 s (`c1710f9c`) | 5.9 and 6.3 s, 94 and 92%, 6 and 2 s |
| The same, with 10 of the 24 on `c1710f9c` | | 6.6 s, 95%, 4 s |
| One node floods for 45 s: tries that the others refuse | 66% in the first half minute, among 25 nodes | 5.3% among 15 on four cores, and 16% in the last ten seconds of the run |
| Eight starved nodes, offered 24,000 a second: p99 | 3.6 and 5.0 s, and 19 to 20 s on another day | 5.6, 6.9, 10.3 and 12.3 s |
| One starved node of four | 3.2 and 3.8 s | 4.2 to 8.7 s |
| `surge.toml` and `surge-outage.toml`, with bodies of 200 B: `busy` among 2.4 million | | 0; and 0, 0 and 42 |

Needless `busy` in `tenfold.toml` fell from up to 2.2% to none, and in `long-paths-all.toml` from up to 13.5% to none, both shrunk. Samples add 0.06 B to a transaction at the peak.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Time to clear, in place of age | Fivefold surge, p99 | 20 to 22 s | 15 to 16 s |
| Sampling quickly while the flood rises, and the capacity from lagging peers' rates | The same | 15 to 16 s | 13 s |
| A peer tells the rate that it expects, and a hiccup leaves no limit | Tenfold from rest, needless | up to 64% | None |
| An origin that has surged, and sees the lateness, cuts its usual rate too | Fivefold surge, p99 | 14 to 16 s | 11 to 15 s |
| Waiting for peers that keep saying that they are behind | Patient clients, p99 | 11 and 25 s | 9 s |
| Weighting a panel's answers against peers that give none, and heeding less under a light flood | Ways of attack that bring `busy`, of 20 | 14 | 1 |
| More patience for light or new traffic | The same | 1 | None |
| Eight round trips of patience on long paths | Distant peers, needless | 73% | None |
| Measuring the capacity only from nodes that lag, and not in a backlog's tail | Overloads from the start, resumed | 6 to 15 s | 4 to 10 s |
| A starved node whose clients surge acts on any lateness of its own | Eight starved nodes, p99 | 14 to 18 s | 6 to 12 s |

Joined with [the one walk](one-walk.md), `overload-cpu.toml` broke its limits at 30 nodes and 8 links. A trace showed the flood above the capacity for 6 s after the alarm, and later a second overload, in which one listener fell behind alone.
Each variant of the first five rows ran on seeds 1 to 5 and 15, and the others on 1 to 11 and 15. Those are also the seeds of the choice.

| Variant | p99 | Runs that broke a limit |
|---|---|---|
| The capacity never rises in a backlog's tail | 11.1 to 15.8 s | 2 of 6 |
| Less patience while the flood is above the usual | 10.9 to 16.9 s | 3 of 6 |
| Aiming at 88%, and probing half as fast | 11.2 to 13.3 s | None |
| **Cutting twice as hard for each second of lateness** | 7.4 to 12.1 s | None |
| That, the first row, and half the savings | 8.2 to 14.9 s | None |
| The fourth row on twelve seeds, some commits later | 7.6 to 21.9 s | 3 of 12 |
| **and a peer lags by all the time for which it has been behind,** not half | 7.3 to 16.1 s | 1 of 12 |
| **and the first row** | 7.5 to 8.6 s, and 14.2 s once | None of 12 |

| Change | Case | Before | After |
|---|---|---|---|
| A load that is late from its start never becomes usual | `mild-start`, seed 21, p99 | 16.9 s | 7.4 s |
| A starved node's surge needs receipts that are 0.3 s late, and not just any lateness | 100 nodes that wait 80 ms for a processor, needless `busy` | 1,565 | 0 |
| In its place: short patience only while the flood is above the usual. Left out | The same | 1,565 | 412 |
| A node's own pause tells nothing against its uplink | Seed 18794 of the search, needless `busy` | 54% | 0 |

## Wrong guesses

- **That six seeds were enough.** Cutting twice as hard passed all six, and then broke three of twelve.
- **That delay alone would do for starved processors.** They accepted 57,000 payments before it showed, where the old rule let in 22,000, and they carry less the more they are offered. So one early rule is back, on the node's own evidence.
- **That a starved node suffers from sparing its line.** "Keep a starved node from sparing a line that is not its limit" gave 5, 8 and 31 s against 7, 11 and 27 s, and was removed.
- **That the slowest third stand for the rest.** Delivery is timed to the last node, and one that has fallen behind cannot catch up at a load that the others carry.
- **That two lagging peers should be needed to quicken the samples.** Under a light flood, an overload then took over 30 s. Skipping a peer that is behind alone does that job.

## What it costs, and what is left

- A mild overload takes about 6 s where it mostly took 5, since the lines are kept fuller.
- Strangers can [slow a rise](../../docs/threat-model.md#what-is-not-defended) for longer than before, if they let their lag fall and rise.
- `overload-small-origins.toml` took 61 to 66 s under the old rules, and still breaks its limit. Three seconds pass before all 150 origins have shut, and by then they have accepted 13 s of the capacity. Heeding reports under a lighter flood gave 21.5 s, and resumed late.
- **The uplink's ack clock was not rewritten,** and admission has more code than before. With its guards against cuts, cold links and slow peers, the trial's form would have saved about 100 lines, by reading. The uplink now closes no links while the node has a limit.
- Two stories are marginal in their timing. `and_does_so_whenever_its_line_turns_thin` fails on 2 of 48 timings even without samples, neither among its own 15. The duplicates in `a_node_that_cannot_read_the_whole_load…` vary from 0 to 94 kB without them, where 120 are allowed.

## Measured again

This is `1cf242ba`, with the command under [Results](#results), on seeds 21 to 23. The last column is one run of `92e40d89` with only `--nodes 30 --outbound 8 --seed 1`. The old rules were not run beside these.

| `NAME` | p99 | Used | Resumed after | 30 nodes |
|---|---|---|---|---|
| `mild-surge` | 5.9 to 6.3 s | 87 to 91% | 2 to 6 s | 7.1 s, **75%**, 6 s |
| `mild-start` | 5.5 to 6.3 s | **76**, **76** and 82% | 6 to 10 s | 8.1 s, **75%**, 6 s |
| `fivefold-surge` | 11.0 to 11.6 s | 80 to 82% | 5 to 10 s | 13.3 s, 73%, 5 s |
| `fivefold-start` | 13.1, 13.9 and **16.1 s** | 72 to 77% | 7 to 9 s | **15.2 s**, 70%, **12 s** |
| `one-gateway` | 10.6 to 11.4 s | 99 to 101% | 2 to 3 s | **15.6 s**, 96%, 3 s |

The aims are 10 s and 80% at 1.5 times the capacity, 15 s in the others, and resuming in 10 s. Beside the flooding gateway, 0.1 to 0.4% of answers were `busy` without cause.
