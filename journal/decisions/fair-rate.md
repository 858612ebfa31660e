# Steering `busy` by the measured delay and one fair rate

**Status:** current. It supersedes [saying-busy](saying-busy.md).

- **The problem.** Nodes voted on symptoms, and then shut all clients out alike. Beside one flooding gateway, the other nodes refused 48 to 62% of their submissions. A fivefold surge took up to 17 s.
- **The choice.** Listeners measure how long their peers need for what is new. While most report a delay, each node accepts its usual rate, and one shared rate on top. [The reference](../../docs/protocol.md#overload) has the rules.
- **The number.** The other nodes now refuse none in the simulator, and 5% on real nodes. At 1.5 times the capacity, p99 is about 6 s and nine tenths of the capacity are used.

## What we built on

An earlier trial replaced every detector with one controller: samples of fresh IDs, one rate for all origins, a brake at the first sign, and a simpler ack clock.
It was fairer, but said `busy` needlessly far more often, let slow strangers shut listeners, and took 14.5 s for a fivefold surge without its brake. A drop probability as in PIE, and a window for each origin, had lost before it.

We kept its samples and its shared rate, and added two ideas:

1. **A lag is a time to clear, and not an age.** An age grows by under a second a second however large the surge, and goes on growing after the load has been cut.
2. **The fair rate comes on top of the usual rate.** A false alarm, such as a heal could raise, then costs a steady load nothing, and service resumes as soon as a surge ends.

## Before and after

Simulated, on seeds 1 to 3, with `tidewire-lab sim scenarios/overload-NAME.toml --nodes 24 --outbound 8 --rate 250 --set load.mean_size=1600`. `cpu` also has `--set network.transaction_cost=144`.
These seeds were used for tuning too. *Used* is what was accepted during the overload, over the nominal capacity. *Before* lacks the same day's changes to the flood and the comparison.

TABLE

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

## Wrong guesses

- **That delay alone would do for starved processors.** They accepted 57,000 payments before it showed, where the old rule let in 22,000, and they carry less the more they are offered. So one early rule is back, on the node's own evidence.
- **That a starved node suffers from sparing its line.** "Keep a starved node from sparing a line that is not its limit" gave 5, 8 and 31 s against 7, 11 and 27 s, and was removed.
- **That the slowest third stand for the rest.** Delivery is timed to the last node, and one that has fallen behind cannot catch up at a load that the others carry.
- **That two lagging peers should be needed to quicken the samples.** Under a light flood, an overload then took over 30 s. Skipping a peer that is behind alone does that job.

## What it costs, and what is left

- A mild overload takes about 6 s where it mostly took 5, since the lines are kept fuller.
- Strangers can [slow a rise](../../docs/threat-model.md#what-is-not-defended) for longer than before, if they let their lag fall and rise.
- `overload-small-origins.toml` took 35 s when last run, against 61 to 66 s, and so breaks its limit. Its flood is light, so nodes that only dial heed reports late.
- `overload-one-gateway.toml` can miss its 15 s narrowly.
- **The uplink's ack clock was not rewritten,** and admission has more code than before. With its guards against cuts, cold links and slow peers, the trial's form would have saved about 100 lines, by reading. The uplink now closes no links while the node has a limit.
- Two stories are marginal in their timing. `and_does_so_whenever_its_line_turns_thin` fails on 2 of 48 timings even without samples, neither among its own 15. The duplicates in `a_node_that_cannot_read_the_whole_load…` vary from 0 to 94 kB without them, where 120 are allowed.
