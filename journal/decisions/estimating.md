# How large a sketch to send

**Status:** current.

- **The problem.** A sketch must be sized before the difference is known. Too small wastes a round trip, and if the sets share little, no sketch is worth sending.
- **The choice.** The capacity is the gap between the two nodes' counts, plus an eighth of that, plus five. The peer also names one sample transaction. If the asker lacks it, the sets probably share little, and it sends a filter, a list of all that it has, in place of a sketch.
- **The number.** The sample costs 2 B for each slice. After an even partition it cuts failed first tries from 100% to 0.6%.
- **Where it loses.** Counts cannot see a difference that cancels out. With three or more missing on each side, the first sketch nearly always fails.

## Why counts are mostly enough

A node that has missed something usually has a subset of what its peer has, and then the gap *is* the difference. The five spare syndromes allow two more on each side, and one to catch a false decode.
Counts mislead most after a partition, when each side has about 225 of a slice and shares none. So a slice's fingerprint carries 16 bits of its least salted hash, which is a MinHash of one.

## The options

Why the first design's estimator was dropped is not on record. These were measured afterwards, [as for the schemes](reconcilers.md#the-contenders), each with a filter to follow a failure.
The cells are bytes, and in brackets how often the first try failed.

    git checkout ad3c13a && cargo run --release -p tidewire-protocol --example reconcilers -- estimates

| Of 450, the asker lacks, and has extra | **Counts and a sample** | Counts alone | BIP 330's rule, *q* = 0.1 | 32 bucket counts, like the first design | Knowing the answer |
|---|---|---|---|---|---|
| 1 | 31 | 25 | 189 | 49 | 9 |
| 4 | 55 | 37 | 201 | 67 | 21 |
| 16 | 140 | 93 | 245 | 131 | 69 |
| 50 | 365 | 245 | 1,266 | 1,298 | 205 |
| 1, 1 | 22 | 21 | 189 | 53 | 13 |
| 4, 4 | 1,437 (99%) | 1,437 (100%) | 189 | 165 (6%) | 37 |
| 16, 16 | 1,436 (98%) | 1,437 (100%) | 189 | 422 (14%) | 133 |
| 100, 100 | 1,432 (77%) | 1,437 (100%) | 1,605 (100%) | 1,448 | 1,416 |
| 225, 225 | 738 (0.6%) | 759 (100%) | 835 (100%) | 770 | 738 |

- **The sample saves a round trip in a heal, and costs bytes otherwise.** With 16 of 450 missing, it is among them 3.6% of the time, and a whole filter goes out for nothing.
  It has a second use: with equal counts, it is what shows that a peer has much to give.
- **BIP 330's rule** adds a share of the set's size, which is 45 syndromes for a single miss. It learns *q* from a link's last round, which was not modelled.
- **Bucket counts** are the best real estimator here: the sum of their squared differences sees both sides. But to size the first sketch they must travel with every slice's fingerprint, which is 8 B now and
  would be 40. The table charges them only for the one slice that is pulled. The first design sent them with the sketch, and the responder asked for more.

## Is it good enough?

In [simulated networks](failed-decodes.md#in-a-whole-network) no sketch failed at the peak, 1 to 2% did under churn, and 5 to 7% in a heal. With the flood switched off 27% did, since every node then has its own part of each slice.
So the cheap estimate fits the differences that a working flood leaves, and would be the wrong one for a network that lives on reconciliation.
