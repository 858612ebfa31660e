# Wrong clocks: finding a miss when every probe differs

## The problem

A transaction with a wrong stamp floods like any other, but lands in a slice that has settled. While it is spreading,
every link differs there. I expected this only with wrong clocks. The first real run showed it under ordinary load too: a
child that waits two seconds for its parent is just as late. That run made 22,422 trades in 15 s, of which 20,620 brought
nothing.

## Counts that can be believed

A node leaves such *latecomers* out of its counts and offers for a few seconds, but not out of its digests. The noise then
only ever makes a peer look as if it had *less*. So leads fall into two kinds:

- **Sure:** the peer counts more than this node has. Following the lead must bring something.
- **Doubtful:** the digests differ, and that is all. Mostly noise, but a small miss can hide in it.

Filing transactions under the time of their acceptance instead was considered. It fails for one that is submitted to three
nodes, and it would be a peer's word against the ID.

## Paying for doubt

| Design | What happened |
|---|---|
| One budget of 1 B a transaction, with doubtful leads using only its upper half (`5725860`) | After a spell of CPU starvation over real TCP, two nodes still lacked 4 and 6 transactions 40 s after the load had stopped. I put that down to the budget's debt, which at 500 B/s took minutes to work off; the ordering bug in [repair](repair.md) was there too, and may have been the cause |
| **Two purses**, with debt forgiven after 4 s, and doubtful income that follows the number of latecomers (`eff48cd`) | At the peak, surveys and sketches fell from 0.50 B (real) to 0.15 B (simulated), and fruitless trades to a thirteenth |

## Surveying or trading

I first guessed that a doubtful stretch should be surveyed down to single slices, since a survey hashes nothing. In a story
with every clock wrong, one miss then stayed hidden for over 30 s: with latecomers in every slice, no count at any depth
says anything, and the budget went on thousands of tiny trades. One sketch of a whole second sees past all the noise in it
for about the same bytes as one survey. So the more latecomers a stretch has, the larger it may be and still be traded
whole (`c1064f4`, `ad7edc4`). The hashing is charged to the purse, at a byte for 16 transactions, so that the budget
bounds CPU too.

The search for bugs still found heals of 32 to 42 s, in small networks with wrong clocks, where the last few transactions
hid in the noise. Misses come in company, so a doubtful find now pays for a dozen more tries, and for 25 s after catching
up a node searches six times as hard.

## What is left

A lone miss among latecomers is found only when its stretch is traded. The search was random, and
[starved the quiet stretches](bugs-found-by-search.md); since `22d9f6d` it prefers what it has left alone longest. A sweep still
takes seconds when only one node can find the miss. In a large network many nodes search at once, and the first to find it
mentions it to the rest.

## What it cost in CPU

With *every* clock wrong, each transaction changes another settled slice, and the next probe had that slice read, sorted and
hashed again. Eight nodes, one run each on a busy machine, in µs per transaction:

```sh
tidewire-lab testnet scenarios/odd-clocks-clients.toml --nodes 8 --outbound 7 --set network.listening=1.0 --warm-up 80s --duration 12s
```

| | µs | Overhead | Slowest |
|---|---|---|---|
| Digests of everything, always (`d1b0b77`) | 75 | 12.2 B | 10.8 s |
| None for a stretch with 48 latecomers or more, which could not match anyway; lists no longer sorted | 52 | 12.1 B | 13.3 s |
| And the tree keeps its counts up, since counting slice by slice had become a fifth of the work | 42 | 12.2 B | 18.5 s |

What is left is mostly that every look-up is in another slice, and misses the cache. The slowest transaction is one miss that
has to be found by trading at random, so it varies widely from run to run. Whether these changes slowed it was not established.
