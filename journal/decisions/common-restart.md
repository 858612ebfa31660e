# Why a crowded network does not come back from a power cut

- **The problem.** 150 nodes with 32 links are killed at 1,200 tx/s, and start together on the 8 cores that carried them. Next to nothing is delivered again ([T1470](../bugs/closed/T1470-common-restart-collapses.md)).
- **The cause.** A listener's work for each link grows with how much the two differ. After a common restart all its 112 links differ, and that work takes its whole share of a core. Most of it is evidence for a departure: writing gaps to disk, and sending samples. The node then moves no payments, so it differs more.
- **The number.** Nodes that begin with 4 outbound links, and do not save their linked peers' gaps, heal in 16.5 to 29.2 s, against never.
- **The state.** [Since built](slow-start.md). The switches below are in [a patch](common-restart.patch) for `c97b223f`. **They are unsafe, and only show causes.**

## What happens

`scenarios/common-restart.toml`, with a line of log from each node in each second. Medians of one run, on an Intel Xeon whose other cores were busy:

| Seconds after the start | A listener's links | Its ticks are late, ms a second | It admits, a second | A dialler's echo takes |
|---|---|---|---|---|
| 4 to 8 | 23 | 349 | 17 | |
| 8 to 12 | 65 | 634 | 11 | |
| 12 to 16 | 76 | 700 | 6 | 1.2 s |
| 24 to 28 | 59 | 708 | 2 | 3.1 s |
| 48 to 52 | 41 | 772 | 0 | 11.6 s |

The listeners are starved before half their links stand, and while the backlog is only some 10,000. Hardly a node ever begins a replay, since no answer comes in time to show a backlog.
From 12 to 24 s, 3,997 links are closed as silent. Each leaves gaps, which are saved too. **So the loss of links is an effect, and then a further cause.**

Where the machine's time goes, by `perf` over 10 s of the collapse:

| Share | What |
|---|---|
| 25 to 35% | Writing `state`. It has up to 275 gaps and 0.5 to 1 MB, any changed gap makes a save due at once, and so saves follow each other without a pause. `merging::by_peer` compares each gap with each |
| 15% | `record_new_gap`. Each link's first gap, and up to four of its lists, has `record_gaps` go through all links again |
| 9% | With those two off: taking samples for peers (`Told::take_due`). Checking the peers' samples takes 6% more |
| 11% | With those two off: answering a status, which first ticks the whole relay. The harness asks each unready node often, as a balancer would |
| Under 3% | Bodies |

## Each switch's gain

Thin LTO, on a quiet AMD EPYC, with four networks side by side on 8 cores each. The seeds are 7101, 7102 and 7103. The host was short of time in the first, which is the worst in each row.

- **S** saves no gaps. **I** sends no samples or lists. **T** ticks every 350 ms while starved, and not for a status.
- **R** dials 4 peers for 15 s after a start, and then one more each second.

| Switches | Heal, s | Links at 100 s, of 4,800 | The median node's backlog then | Nodes that became ready |
|---|---|---|---|---|
| None | Never in all three | 1,741 to 1,901 | 56,500 to 58,100 | 0, 0, 0 |
| S | Never in all three | 2,427 to 3,544 | 59,500 to 62,800 | 0, 0, 0 |
| S, I | Never, never, 47.7 | All | 25,700; 21,000; 651 | 0, 0, 146 |
| S, I, T | Never, 58.1, 35.8 | All | 4,270; 742; 532 | 0, 0, 150 |
| R | **Never,** 18.3, 17.9 | 2,707; all; all | 21,300; 741; 951 | 0, 150, 150 |
| R, S | 29.2, 16.7, 16.5 | All | 785; 1,261; 556 | 142, 150, 150 |
| R, S, T | 22.5, 15.0, 15.4 | All | 675; 553; 709 | 146, 150, 150 |
| R, S, I, T | 20.7, 16.4, 13.9 | All | 836; 608; 814 | 140, 150, 150 |

In single runs on the Xeon, I alone and T alone changed little. Nor did beginning with 8 links, but that run already lagged before its fault.
In the first seed, the judge of readiness objected 11 and 57 times for "R, S" and "R, S, I, T", which is more than the nodes that never became ready. That was not traced.

## What follows

1. **Few links first is the largest gain, and is not enough.** With R alone the first seed had caught up, and collapsed again as its links grew by the clock. Links must grow only while the node and its peers are prompt, and that must end by itself, or whoever starves a node keeps it at four peers.
2. **Saving must take a bounded share.** A pause in proportion to the last save's time would do that, and so would one record for each link that is renewed alone. Both widen the window in which a crash forgets what a peer has shown, so a node must then doubt that window after an unclean end.
3. **A node that is behind everyone has nothing to tell but its own submissions.** Its samples could wait until it has caught up, but for what it alone holds.
4. **A status must not cost a tick** unless the node has just been woken.

## Wrong guesses

- **That the backlog is too large.** The network with 4 links moves it in under 20 s on the same cores.
- **That the saves are the cause,** as the first profile suggested. Without them the links last longer, and nothing more is delivered.
- **That comparisons take the time,** as in earlier collapses. Probes and echoes were under a tenth of it.
