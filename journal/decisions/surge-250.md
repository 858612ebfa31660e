# 250,000 tx/s through an outage

At 0.3.0, `surge-outage.toml --nodes 12` passes narrowly at 200,000 tx/s. At 250,000 a fifth of the answers are `busy`, and a node that has lost power never catches up.

**250,000 is not yet kept reliably.** One run of a trial build has kept every limit. What was adopted from that trial has not run at this size.

## The runs

All are on 32 EPYC cores without AVX-512, with thin LTO and data in memory. Each row is one run. The limits are 0.1% `busy`, 8 B of overhead, and 30 s to heal.

| Build | Seed | `busy` | Overhead, B | Heal, s |
|---|---|---|---|---|
| Cheaper admission, T1730, F | 1, the machine's first run | 74% | | |
| | 3 | Kept | 9.4 | 28.3 |
| The same, A | 1 | 13.5% | | Never |
| | 3 | Kept | 10.3 | 27.3 |
| With [heals in step](heals-in-step.md), without F | 3, the machine's first run | 3.4% | 17.2 | Never |
| F | 3 | 0 | 14.1 | Never |
| F, A | 1 | 3.5% | 19.6 | Never |
| F, P | 3 | 0 | 7.4 | Never |
| F, P | 2 | 0 | 6.9 | Never |
| F, P, A | 1 | 0 | **6.5** | **27.4** |

At 215,000, two runs of the first builds kept all limits but overhead, which was 11.5 and 10.8 B. In the two runs with 3.4 and 3.5% `busy`, the host took up to two cores away.

- **P:** no pulls at all while a replay flows and the repair brings over 30,000 a second.
- **F** and **A** are [not adopted](#not-adopted).

## What bounds it

Between 10 and 20 cores are idle. The bound is the relay thread of a standby gateway that also listens. With seven downstream peers it was 92 to 96% busy in a run that failed. It needs about 15% less work.

| Thread | µs for each admission |
|---|---|
| Relay | 1.9 to 2.2 |
| Hasher | 1.2 |
| Links | 0.8 to 1.2 |
| Writer | 0.45 |
| API | 0.45 |
| Compactor | 0.13 |

## The nodes that come back

They lack 3.3 million payments, and have 30 s.

1. **Most of the overhead was their pulls** ([T1731](../bugs/closed/T1731-pulls-beside-a-fast-replay.md)). P took duplicates from 7.5 to 12.9 B down to 0.8 to 1.5 B. It would also keep a node from what the flood misses during a long replay. So the adopted rule holds only the stamps that the lane will bring, and goes by that lane's own rate.
2. **A lane gets one list of 16,384 names in each round trip.** From a peer 200 ms away that is 80,000 a second, and 40 s for the backlog. Both failed runs with P had a node at 70,000 to 100,000 a second, mostly with half of its relay thread idle. Near peers ranked last, since they carry the flood. And a late flood counts as a shortage of processors, in which no second lane is tried.
   So a peer whose lists alone would take 14 s or more now ranks by that time, and another is tried beside it. This follows from the rates and the code, and no run has confirmed it. Lifting the bound itself takes two open lists for each lane, and more than the 22,000 that one peer may owe.

With both rules, 5 nodes at 80,000 tx/s on eight shared Xeon cores healed in 11.2 s with 6.4 B, and without them in 14.0 s with 7.8 B. That is one run each. At 120,000 those cores were full, and the run collapsed.

## The cost of each payment

Each of these was removed from a profile of a busy standby's relay thread.

| What | Share before |
|---|---|
| Going through all waiting submissions in each tick | 4% in an overload |
| Asking the trees whether a child waits | 4% |
| Looking a batch's repeats up twice | 4% |
| Copies of a slice's IDs when its set hash begins | 4% |
| Growing the rows of busy slices | 3% |
| A search for each receipt | 1.5% |

Part of each share remains. The sum was not measured in pairs: two runs of an early part of it, against two without, differed by less than the noise of 20%. At the peak of 7,000 tx/s they are worth about 2%, by the profile. There the writer takes 13% of a node, and two thirds of that is for each sync, whatever it holds.

Sealed segments now also answer from rows that are still in memory. A node that came back had spent over a third of its time on summaries and parents, which it read from sealed indexes. These runs gave no [receipts for a heavy flood](../bugs/open/T1730-receipts-for-a-heavy-flood.md), a rule that has since been taken back.

## Not adopted

| | Result |
|---|---|
| **F:** what has waited as an orphan or was held back is not passed on with a stamp of 6 to 20 s ago, since peers are forgetting it | With 12 nodes at 50,000 tx/s, duplicates fell from 0.61 to 0.10 B in one pair of runs. But `a_node_that_cannot_read_the_whole_load…` fails with it. That story is at its edge: over nine nearby rates of its line, duplicates average 94 kB with F and 95 kB without, and either breaks the limit once. Worth another try |
| **A:** no more connections for a link whose kernel sees less than half of its round trip | The p99 was lower in two pairs, which all ran in the same order |
| One connection for each link | Worse: 5.1 s at p99, and 11.8 B |
| Sorting indexes and not items to answer a request | 0.3% of the relay thread, and it changes the order of the answer |

## Wrong guesses

- **That the writer or the pledge is the bound.** The writer takes a quarter of the relay thread's time.
- **That the duplicates came from orphans, or from the flood meeting the replay.** Recording the way of each first and second copy settled it in one run.

## To try

- `Unconfirmed::alone_stamps` goes through all recent submissions in each tick: 3% of a gateway's relay thread.
- In a collapse, hashing slices of under 8,192 again and again takes a third of that thread.
- A set hash that fills AVX2 with eight IDs might save 0.5 µs.
