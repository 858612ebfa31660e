# A slice that lies in every segment

**Status:** current.

- **The problem.** Peers take stamps up to two hours ahead. With 43 tiny transactions a second, an attacker can put a little of some future minute into each of the 300 segments, or files, of the store's log. When that minute comes, every look-up reads 300 indexes.
- **The choice.** A slice whose look-ups waste reads gets a *locator* in memory, which says in which segment each transaction is. Slices in many segments share a small block cache.
- **The number.** During that minute, a node had admitted only 825 of 7,000 tx/s. Now it takes all, on 1.3 times its usual CPU and 1.6 times its usual memory.

## How it was measured

    tidewire-lab scale /dev/shm time-bomb --far-ahead SHARE

Two linked nodes start on a pool of 300 segments with the minute prepared, and two with empty pools run beside them. Each pair
gets 7,000 tx/s for that minute, of which `SHARE` is stamped up to two minutes ahead. These are builds of the dev profile, one run each,
on a machine with a load of 70 to 160 on 32 cores. A node with one peer is a hard yardstick, since it does little else.

Percent of a core at the node that relays, and in brackets at the same node with an empty pool:

| | None ahead | 5% ahead | 50% ahead | Peak MB, none ahead |
|---|---|---|---|---|
| Before (`79df329`) | 41 (2.9), at an eighth of the load | | | 31 (38) |
| Locators of fingerprints (`1cd63ab`) | 6.8 (2.9) | | | 47 (38) |
| Built before the reads that they save (`2f28ba4`) | 6.1 (2.8) | 22.9 (5.6) | 38.1 (13.5) | 46 (38) |
| Locators of whole rows (`ac5a203`) | 5.4 (2.7) | 18.7 (5.6) | 43.6 (13.2), with waits of 43 s | 53 (38) |
| **Fingerprints and a block cache (`f93a7dc`)** | **5.0 (3.1)** | 15.2 (6.6) | 37.7 (15.4) | 60 (38) |

In the last row the node that takes the submissions used 9.2% (7.0%), nothing was refused, and the OK took 27 ms (25 ms) at p99.
Before, it used 94%, and the OK took 46 s at the median.
On version 3 of the protocol (`f1d6aa0`), with none ahead, the node that relays used 6.8% (4.3%) and 58 MB (37). The harder variants were not run again.

## The options

Only the last three were built.

- *Refuse stamps far ahead.* That leaves the past, into which an attacker can scatter just as well, and makes delivery depend on clocks.
- *A Bloom filter for every segment.* 75 MB for a full pool, and still 300 probes for each look-up.
- *Merge the indexes on disk, as an LSM tree does.* The thorough answer, but a new format, and a second thing to recover.
- **A locator for a slice: 8 B a row, from a keyed fingerprint to a segment.** A fixed threshold for building one would be a
  number of wasted reads that the attacker gets for nothing. So it is built once the reads wasted on the slice equal its cost.
  Finished segments only lose rows, so it is never invalidated, and when memory runs out all are simply dropped.
- *Whole rows in the locator*, so that summaries need no reads either. At 56 B a row the same 8 MB hold half a minute. With
  stamps scattered beyond that, most look-ups built a locator again, and the node collapsed as before.
- **A block cache beside the fingerprints.** When it is too small, summaries slow down but look-ups do not.

## Wrong guesses

I expected the look-ups to be the whole cost. With them gone a node still used 2.3 times its CPU, since each slice's digest
read 300 files too. I then counted every read alike, and expected whole rows to cut the excess to a third. They cut it by a
third: the first read of each file, with cold processor caches, is the costly one. But a block of 64 rows serves 64 such slices,
which is what the cache uses.

## The filters went

The newest segments had kept [Bloom filters](store-index.md), for the same trouble in small: fast clocks put the present into the
last few segments. Locators cover that, also just after a restart, which filters did not. Look-ups and insertion in the `fill`
example, in µs:

| Options | Filters | Both | **Locators** |
|---|---|---|---|
| `--count 2000000` | 1.61 | 1.55 | 1.47 |
| `--count 3000000 --wrong-clocks 0.05` | 2.61 | 2.59 | 2.44 |
| `--count 3000000 --wrong-clocks 1` | 5.82 | 6.67 | 8.55 |
| `--count 2000000 --backlog-s 600` | 1.77 | 1.55 | 1.66 |

They lose only where every clock is wrong, and there summaries take another 16 µs either way. That is not worth a second mechanism.

## What is left

Each late transaction in such a slice has it summed up again, from 300 cached blocks. With 43 of those a second
(`--far-ahead 0.025`) the two nodes used 1.7 and 2.1 times the CPU of nodes with empty pools. Three prepared minutes overflow the cache: with 5% ahead,
and at `6ea19cb`, they used 2.4 and 2.9 times the CPU and 1.9 times the memory, and answered `busy` to 700 of 1,260,000 submissions.
Beyond that, only merging on disk would help.
