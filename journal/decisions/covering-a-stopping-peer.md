# Covering a stopping peer

**Status:** current, but [gaps](evidence.md) have replaced debts.

## The problem

In ordinary life, 24 real nodes at 500 tx/s refused 58 to 80% of digests on a busy machine. The fixes just before were suspected, and no single one was bisected.
In five runs on quieter cores, three ended with a debt that lasts until expiry. **All three debtors had stopped cleanly** ([T278](../bugs/closed/T278-stop-under-load-leaves-debts.md)).
Where every node dials every listener, one listener's debt stops them all. The trial's "no debts on disk" misled: it looks for a file that no longer exists.

A stopping peer was asked for a [snapshot](snapshots.md) only with a probe, and most of what it shows comes in offers. A snapshot also lists every future stamp, which is too much for a busy slice of 17,000.

## The choice

A stopping node says *Still*. Each peer asks once for its parities from 12 s ago on, at two bits for each payment, and reads them until what was in flight has come.
The pool stands still, so that one proof also covers all that it shows later. If the pool changes after all, the node says Still with a new number.
The peer answers *Covered*, which lets the handover end before the stopping node has debts of its own to save.

## Measured

Each figure is one run of 7 minutes, in the dev profile. Up to three runs shared six cores, mostly beside builds and tests at a lower priority. The seed fixes the times of the faults, and not their victims.
A bold run ended with a lasting debt that stopped other nodes.

| Digests refused | Seed 1 | Seed 2 | Seed 3 | Lasting debts were of |
|---|---|---|---|---|
| `5d1a3c28` | **34%** | 16% | 13.5% | A stop |
| The same, traced | **35%** | **85%** | | Two stops |
| Parities at each Leaving | **23%** | **58%** | | A stop, a death |
| Still and Covered | 5.1% | **52%** | 7.3% | Deaths |
| The same, with the fixes of W345 and W354 complete | **59%** | **50%** | **85%** | Deaths |

**So the aim of 5% is missed, and the mean is no better.** No stop left a lasting debt in the last six runs, but deaths did in four.
None had in the five runs before. Whether that is chance, other victims or a cost of these changes was not established. [The commonest ways](deaths-in-a-heal.md#on-real-nodes) were there before. In a simulation of the same life, deaths left such a debt in 5 runs of 12 before.

From 30 to 180 s, which is the rolling restart, the median half minute refused 24% of listings before, and 5% after. Handovers that ran out of time fell from 19 of 77 to 7 of 68.

## What failed

| Attempt | Result |
|---|---|
| Take a repeated Leaving as the sign that the pool has changed | The story passed, and real nodes gained nothing. Leaving goes before every echo, so the proof was always thrown away |
| Reach two minutes back, for late stamps | `healthy_nodes_refuse_little_beside_restarts` refused 12.2% of digests, against 6.8%. Not traced |
| Let a restarted node's debts bind no peer once their debtors are back | Not built: that is [W343](../bugs/closed/W343-returned-debtor-and-digests.md) |
| A snapshot with each link's first probe, for deaths in a heal | Not built: its sketch has no room for all that the node's own side has gained |
