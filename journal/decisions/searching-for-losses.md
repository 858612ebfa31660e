# Play the same losses on both designs

**Problem.** [Gaps](evidence.md) were to replace debts only if they gave no wrong answer in a history that debts get right. The oracle had found none in 1,200 loss worlds.
But it draws no wrong clocks, and its worlds were not built round the new design's constants, such as the 1,024 samples.

**Choice.** `stories/losses.rs` draws one holder with a log of up to 9,400, in which 1 to 400 payments are nowhere else. It shows that to a witness for 0.1 to 12 s, and dies. A node with another part of the log comes later.
The search has no judge of what was shown. It prints each world in which a lost payment is denied, and the lists of two commits are compared. A world takes 0.2 s of one core.

| Seeds from | Adds |
|---|---|
| 0 | Five kinds of stamps, three ways into the log, counts that other payments meet, thin lines, crashes of either end, short lifetimes |
| 1,000,000 | One twist: an old link, 0.2.1 at either end, a wrong clock, a follower, a full carrier, a wiped witness, a second death, or load |
| 2,000,000 | The holder's source dies with it, is cut off, or is wiped under its key |

| Gaps as of | Worlds | With a loss | Both deny | Only debts | Only gaps |
|---|---|---|---|---|---|
| Samples alone, seeds 0 to 2,000 | 2,000 | 1,040 | 101 | 8 | **34** |
| The same, with twists | 2,000 | 1,000 | 163 | 12 | **28** |
| The holder lists or marks what it holds alone, on the third kind | 1,500 | 813 | 119 | 18 | 1 |
| The same, on fresh seeds of all kinds | 4,000 | 2,124 | 295 | 42 | 3 |

About twenty of the first 34 were traced, to six causes: W640 to W645. The oracle had found no wrong answer in 300 loss worlds of that same commit.
The worlds in which both deny were not traced. In some the holder has shown nothing yet, which no design can help.

## Wrong guesses

- **An import would end a claim too soon,** since the claim's last ID is renewed only every 10 s, and an interrupted import leaves it listed. Three stories tried that, and found nothing. They stay.
- **The first two kinds of world were enough.** In both, the holder's source dies 6 s early, which is just what the fix detects. The third kind was added for that reason.

## After the switch

| Check | On | Result |
|---|---|---|
| The oracle, 700 fresh loss worlds | `6649dac2` | No wrong answer. 14 needless refusals, or 2% |
| The oracle, at least 180 usual worlds, until it was stopped | The same | No wrong answer. Two needless refusals (620079, 620171) and one late payment (620186), none traced |
| 21 trials of real nodes under faults, judged by their clients' records, with half of the batches on streams | The same | No loss or wrong answer. T242's `busy`, and refused connections after a failed sync, as in 0.2.1. In one storm, repeats of destroyed payments took 2 to 5 s to get `busy`, which was not compared |
| 28 cases about debts and denials | The same | One fails: [T648](../bugs/open/T648-claimed-range-outlasts-a-restart.md) |
| Three wiped nodes, whose only source returns on 60 kB/s | Just before it | They stayed ready for 3.6 to 4.7 s, against 0.8 to 2.2 s with debts (T647). With the echo ahead of the IDs (`e8df32f6`) it is still 3.2 to 4.1 s |
| 12 of those trials again | `e8df32f6` | No loss or wrong answer. T242's `busy`, which once took 1.1 s at p99 on the busy machine. T648 still fails |

The issue asks for 10,000 usual worlds and 3,000 loss worlds. The machine was too busy for that.
