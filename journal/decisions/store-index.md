# The store's index: on disk, inside each segment

**Status:** current.

- **The problem.** Two hours at the peak are 50 million transactions. Their IDs alone are 2 GB, the node may have 256 MB, and every arrival must be looked up.
- **The choice.** Each segment of the log ends with its own sorted index. Memory keeps only a fence pointer for each 64 rows of those, and the index of the segment that is being written.
- **The number.** 51 million transactions take 65 MB of memory and 1.18 times their bodies on disk, and reopen in 0.16 s after a kill.

All figures are from a shared 32-core machine, on `/dev/shm`, one run each unless a range is given, with

    cargo run --release -p tidewire-store --example fill -- /dev/shm/pool OPTIONS

Times are µs per transaction. They moved by a factor of two with the machine's other load, so compare only within a table.

## The shape

Stamps may be two minutes wrong, so 3,750 slices can change at once, and after a restart the protocol wants every slice's summary within seconds.

**Chosen:** the open segment is indexed in memory, and a full one gets its sorted index appended to its own file. Memory
keeps a fence for each 64 rows, and for each slice the segments that it reaches into. The system's cache is the only
cache. The others were only reasoned about:

- *A record for each slice, rewritten when it changes.* One read for any slice, but a late transaction rewrites 20 kB,
  and the index needs a recovery of its own.
- *The index in a second file.* Rewriting a segment would need two renames to be one.
- *A cache of whole slices.* With every clock wrong the working set is some 40 MB, and a cache that fits would miss anyway.
- *The hash in each record too.* Scans would not need to hash, but the disk would take 1.25 times the bodies, not 1.17.

Each segment also records the summaries of its slices, so that a restart need not read and hash 2.5 GB of rows.

| Options | Held | Peak resident | Disk / bodies | Opening after a kill | Then all summaries | Get, p99 |
|---|---|---|---|---|---|---|
| `--count 54000000` | 51.2 million | 65 MB | 1.177 | 0.16 s | 0.03 s | 49 µs |
| the same, `--wrong-clocks 0.05 --far-ahead 0.001` | 51.2 million | 84 MB | 1.239 | 0.41 s | 0.09 s | 73 µs |
| `--count 700000 --paced` | 0.7 million | 26 MB | 1.173 | | | |
| `--count 1400000 --backlog-s 90 --paced` | 2.0 million | 34 MB | 1.173 | | | |
| `--count 4000000 --backlog-s 3600` (took 60 s) | 29.2 million | 54 MB | 1.173 | | | |

The last three columns come from adding `--reopen`. A cold disk was not measured; opening reads each segment twice, and
scans the one or two that were not sealed.

## A wrong guess: that 5% of wrong clocks would cost 5%

I reckoned that only the wrongly stamped transactions would read from the disk. But those stamped *ahead* put a few rows
of the present slice into each of the last five segments, so *every* look-up read five indexes. The newest segments now
keep Bloom filters, 3 MB in all. Look-ups and insertion:

| Options | No filters (`e6a11e6`) | Filters (`941bdd6`) |
|---|---|---|
| `--count 4000000` | 1.03 | 1.11 |
| `--count 4000000 --wrong-clocks 0.05` | 5.04 | 1.94 |
| `--count 2000000 --wrong-clocks 1` | 9.38 | 2.22 |
| `--count 2000000 --backlog-s 90` | 1.77 | 1.23 |

[Locators have since replaced them](store-time-bomb.md). Filters were not stored, so the first minutes after a restart cost what the left column does. Summarising each changed
slice once a second adds 0.08, 0.99 and 7.7 in the first three rows. That last figure is the price of keeping no slices
in memory, and the way to lower it is to ask less often.

## Another: that a hash table would beat the tree

In a profile the open segment's `BTreeMap` was the largest item, so I replaced it with rows in a vector and a hash table
of their indexes (`964b94c`). Three runs each, side by side, of `--count 350000 --paced`:

| | Look-ups and insertion | Summaries | Longest batch | Peak resident | Not paced, 4 million |
|---|---|---|---|---|---|
| **Tree (kept)** | 3.04 to 3.07 | 0.14 | 2.8 ms | 25 MB | 31 MB |
| Hash table | 2.82 to 2.88 | 0.41 to 0.43 | 18 ms | 31 MB | 54 MB |

What it saved went into sorting for summaries, and it paused whenever it grew.

## What is left

On the real clock the store took 3.5 µs of CPU per transaction with the machine fairly quiet, and 4.1 with it busy, of
which the writer has 1.0. Run flat out it takes 2.2. I put the difference down to caches that go cold between batches.
The profile is led by the tree's descent, the two copies of each body, and `malloc` and `free`. Keeping recent bodies in
one ring of bytes, or a faster allocator, would be the next things to try. [Both were, later](cpu.md), and the tree
gave way to a small hash table for each slice.
