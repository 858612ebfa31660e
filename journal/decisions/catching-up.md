# Comparing while catching up

**Status:** current.

- **The problem.** A heal was short of processor time, and a quarter of that went into hashes that nobody needed. Sixty real nodes took 32.6 s to heal a 90 s partition, with the cores full.
- **The choice.** While a node is catching up, it compares ranges by their counts and not by hashes. It does even that seldom: four times a second to find peers that have some of its backlog, and four more with peers that have nearly sent all that it knew them to have.
- **The number.** Making fingerprints fell from 24% of a healing node's processor time to 9%. Comparing seldom, by itself, took a run's overhead from 11.8 to 8.6 B.

## How we knew

`perf`, on real nodes. What a catch-up passes on has old stamps, so it looks like traffic from wrong clocks, and those are compared by sums of salted hashes, over two minutes of transactions.
A healing node did that 16 times a second, and answered as often again. Nearly every range differed in its count, which costs nothing to compare.

## The options

| | Result |
|---|---|
| The hash tree in place of sums (`98124a0`) | 10% less processor time. Every slice that is being filled has to be hashed anew, and misses among wrong clocks healed too late |
| Counts at every probe (`89a1b77`) | Sums fell to 13%. But each of 16 comparisons a second still described the same oldest slices, to peers that already knew of enough to pull |
| **Counts in two slow rotations, and hashes every 3 s** | Sums at 9%. Simulated at 32 links, an uneven heal took 16 s and 11 B, against 18 s and 20 B |

The real runs were of 24 nodes with 8 links, cut in half for 40 s at 7,000 tx/s, one each, on a machine that was busy with other work. The last node healed in 10.0 s with the second option, and 7.2 s with the third.

Counts prove nothing, and an attacker can even them out. So readiness and the handover at a clean stop still use hashes, and one probe in every 3 s does.

## Whole slices

That was not enough on slow machines. With 640 real nodes at 32 links, 40 to a machine of 8 cores, **a 90 s partition at 7,000 tx/s had not healed after 47 s** (`72db615`). The counters gave the reason:
3 million pulls for 150 million transactions. A slow node's total window is a few thousand, so each of 32 peers had room for a fraction of a slice. Each fraction cost both ends a pass over the whole slice,
and left a part that the next node had to complete with another.

| Simulated: 90 nodes, 3,500 tx/s, a 30 s partition, 0.06 of a core each | Pulls | Filters and sketches | To heal | Bytes for each gained |
|---|---|---|---|---|
| Each peer is asked for what fits its window | 392,000 | 503,000 | 23.8 s | 1.27 |
| **A peer is asked for a whole slice or nothing, while all together owe under 0.75 s; and pulls from peers that count fewer get a 32nd of their usual budget** | 130,000 | 194,000 | 16.7 s | 1.15 |

That is one seed. Half of what was left asked peers that had fewer. Whole slices stayed, and [the other two rules were replaced](yielding.md).

## Against the first design

On a quiet machine of 32 cores, 100 real nodes with 32 links, a 90 s partition at 7,000 tx/s, builds alternating. The cores were full in every heal.

| | The last node | The median node | Overhead over the whole run | CPU for each transaction |
|---|---|---|---|---|
| `b743d6d` | 26.7, 23.0, 22.8 s | 19.4, 15.8, 14.4 s | 8.7 to 9.1 B | 10.5 to 12.8 µs |
| `99054ae` | 29.2, 29.3, 27.3 s | 25.7, 25.1, 22.0 s | 12.0 to 15.7 B | 12.3 to 13.3 µs |

At that commit the second design healed more slowly than the first. [The reason](suppliers.md) was the rule that ends the first item below.

## Wrong guesses

- **Splitting fewer ranges would be harmless.** A comparison split the oldest eight ranges that differed, and we cut that to two. A backlog from wrong clocks is thin and wide, about 40 in each second, and it then took 26 to 38 s in place of under 15.
  We then split ranges until their counts differed by enough, which was wrong too.
- **Rare comparisons would still show how large the backlog is.** They do while it shrinks. A node that is too slow for the flood has one that grows, so it took itself for caught up, went back to the flood, and fetched 200 kB twice.
  Such a node compares counts at every probe.
- **Oldest first is always right.** What the flood misses during a heal is at the young end, so it waited for the whole backlog: 12 s at p99, in a heal of three sides over thin lines. It now goes first, which gave 3 s.
- **Pulls must be throttled while the flood lags.** [An ablation](ablations.md) said no. On slower nodes [something like it is needed](yielding.md) after all.
