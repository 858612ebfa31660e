# Telling a surge by its first hops

**Status:** current. It continues [fair-rate](fair-rate.md) and [beyond-the-ceiling](beyond-the-ceiling.md).

- **The problem.** A tenfold surge of 5 s left 100 nodes on six full cores refusing most of their usual load for good. Admission had let in 50,000 to 60,000 payments, which is over ten seconds of work.
- **The choice.** A listener that is short of processor time works out how much has entered the network from its own share of first hops, and reports that as its delay (`admission/inrush.rs`).
- **The number.** The worst backlog is a third smaller, and the network recovers in six runs of six, for three without it. Delivery still misses 15 s at p99 in half of them.

## Why the limit came late

A line of log from each node, five times a second, on `0b314b36`. These are the listeners' medians in one run:

| Seconds into the surge | Past its deadlines | Its flood, a second | Its arrivals' age | The lag that it measures | What two in three report | Nodes with a limit |
|---|---|---|---|---|---|---|
| Before | 4% | 2,200 | 0.26 s | 0 | 0 | None |
| 1 | 30% | 3,450 | 0.77 s | 0.1 s | 0 | None |
| 2 | 46% | 1,780 | 1.15 s | 1.4 s | 0 | 9% |
| 3 | 55% | 780 | 1.66 s | 2.9 s | 0.6 s | 36% |
| 4 | 54% | 700 | 2.69 s | 6.2 s | 2.1 s | 92% |

After one second, 15,000 payments are on their way, and no lag shows it: they wait at every hop, and a sample measures one. Reports then take another second, since a late node spaces them out.
**The flood falls below its usual rate** from the second second on. Up to a fifth of the machine was saving gaps by then, which [the cure of the common restart](common-restart.md) has made cheaper.

## What was tried

Single runs on a busy machine, before that cure. None of them recovered in time.

| Rule | Diallers shut after | Worst backlog as the surge ends |
|---|---|---|
| None | 3.5 s | 59,000 and 62,000 |
| A starved node takes three times its arrivals' age for its own delay | As before. They are not starved, and go by reports | 54,000 |
| Listeners report the inrush, and at once if it has doubled | 2.1 s | 43,000 |
| That, weighted by three | 1.7 s | 32,000 and 35,000 |

Then with that cure, on 32 quiet EPYC cores, five builds side by side on six each, with thin LTO. The seeds are 9301 to 9303, and the host was short of time in the last. Bold runs were still `busy` at the end.

| Delivery at p99, s | A surge of 5 s | Of 10 s | Half pause for 3 s, on five cores | Worst backlog in the surges |
|---|---|---|---|---|
| Neither rule | **28.7,** 19.9, **never** | 14.6, 24.0, **34.2** | 7.0, 4.2, 3.0 | 48,000 to 55,000 |
| The inrush | 15.2, 10.8, 18.8 | 11.1, 10.7, 15.1 | 4.8, 4.3, 2.2 | 30,000 to 37,000 |
| And the mark's cap at 16 s while starved, as in an earlier trial | 12.8, 10.1, 19.2 | 10.6, 13.2, 13.5 | 3.3, 3.9, 2.1 | 32,000 to 38,000 |
| And short IDs remembered for 30 s | 14.7, 11.3, 21.5 | 10.1, 13.9, 12.4 | 5.0, 4.4, 3.2 | 28,000 to 38,000 |
| Those two without the inrush | 23.5, 18.8, **37.8** | 14.1, 18.4, **39.4** | 8.3, 2.9, 4.3 | 46,000 to 56,000 |

The higher cap saves about 2 B of overhead and no time that these runs can show, and lets whoever starves a node delay its repair twice as long. So it is out again. It is the commit "Let a starved node's mark go back 16 s".

**A surge that the network carries is not refused.** `surge.toml` at 45,000 a second on five cores, and at 70,000 on eight, had no `busy` in three runs each. Nor had `surge-outage.toml` at 200,000 on 12 nodes.
That delivered in 0.9 to 2.0 s at p99, but broke some other limit in two runs of three. Their reports were not kept, and nothing ran beside them.

## Wrong guesses

- **That any delay which doubles should be told at once.** After a pause that made 0.12% of answers needlessly `busy` in a simulation, where 0.1 are allowed. Now only an inrush is. The runs above were made before that.
- **That a smaller backlog is the cure.** Without the cheaper saves and ticks, the network collapsed from 32,000 too. It takes both.
- **That the duplicates of a collapse, 44 B for each payment, are its cause.** Remembering short IDs for longer changed nothing.

## What is left

- About 20,000 a second come in for a second and a half. Less would take refusing a rise before anything is late, and a surge that the network can carry must not be refused.
- On a machine whose other cores were full, the network still collapsed in two runs of four, from 39,000 and 42,000.
- Among thousands of nodes each listener gets too few first hops to tell, and the rule does nothing.
- Lines that are full do not starve a node, so T4, T256 and T830 are as they were.
