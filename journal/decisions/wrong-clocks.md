# Finding a miss when every comparison differs

*Superseded in part by [one walk](one-walk.md), which changes how transactions in flight are told from misses.*

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. Now [a pull](estimating.md) settles each slice, and differences that may only be in flight have one small token bucket.

- **The problem.** A transaction with a late stamp lands in a slice that is already being compared, and every link differs there while it spreads. I expected that only
  with wrong clocks, but a child that waits 2 s for its parent does the same. The first real run made 22,422 sketch rounds in 15 s, of which 20,620 brought nothing.
- **The choice.** Leave such transactions out of the counts for a few seconds. Follow at once a peer that still counts more, and give all other differences a budget.
- **The number.** Fruitless rounds fell to a thirteenth. But a lone miss could hide among them for tens of seconds.
- **The lesson.** This is the price of [time in the ID](time-in-the-id.md). Many of the first design's rules, and the tail of a heal, came from paying it in this way.

## The budget

Filing transactions under their time of acceptance was considered. It fails for one that is submitted to three nodes, and would be a peer's word against the ID.

| Design | What happened |
|---|---|
| One budget of 1 B a transaction, of which differences with equal or lower counts may use the upper half (`5725860`) | After a shortage of CPU, two nodes still lacked 4 and 6 transactions 40 s after the load. I blamed the budget's debt, repaid at 500 B/s, though [a bug in ordering](repair.md#also-learned) may have been the cause |
| **Two budgets**, with debt forgiven after 4 s, and an income that follows the number of late stamps (`eff48cd`) | Splits and sketches fell from 0.50 B (real) to 0.15 B (simulated) |

## Split further, or sketch

I guessed that a range in which only the hashes differ should be split down to slices, since that hashes nothing. With every clock wrong, a miss then stayed hidden for over 30 s: no count at any depth says
anything. One sketch of a whole second sees past the noise for about the bytes of one split. So the noisier a range, the wider it was sketched (`c1064f4`, `ad7edc4`).

[The search for bugs](bugs-found-by-search.md) still found heals of 32 to 42 s. Searching six times as hard after a catch-up only made them rarer. The cause was that quiet ranges never had a turn (`22d9f6d`).

## The cost in CPU

With every clock wrong, each transaction changes another old slice, which the next probe had read, sorted and hashed again. One run each, on a busy machine:

    tidewire-lab testnet scenarios/odd-clocks-clients.toml --nodes 8 --outbound 7 --set network.listening=1.0 --warm-up 80s --duration 12s

| | µs for each transaction | Overhead | Slowest |
|---|---|---|---|
| Hash everything, always (`d1b0b77`) | 75 | 12.2 B | 10.8 s |
| Not a range with 48 late stamps in flight, which cannot match; and sort no lists | 52 | 12.1 B | 13.3 s |
| And keep counts in the tree | 42 | 12.2 B | 18.5 s |

The slowest is one miss found at random, so it varies widely. Whether these changes slowed it was not established.
