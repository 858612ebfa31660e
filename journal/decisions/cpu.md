# Where a node's CPU goes, and which savings are worth their price

**Status:** current.

- **The problem.** In the first design a node cost 15 to 22 µs of CPU for each transaction, too much for 100 of them to heal a long partition on 32 cores. The aim was 7 µs.
- **The choice.** Take every saving that no user can notice: fewer wake-ups, data that lies together, and no fruitless reconciliation. Refuse those that delay clients or need copies of state.
- **The number.** 7.4 to 8.4 µs, where the first commit takes 12.5 to 14 on the same machines. **The aim was missed.** Two more changes would about reach it, and each would delay payments to save half a percent of a core.
- **The lesson.** The largest gain was not in the profile's top lines. It was to stop reconciling slices whose transactions were still in flight.

The figures are of the first design (`d40050c`). [A later entry](cold-caches.md) takes the store further, and [the results](../../results/archive/0.1.0/README.md) have today's cost. Each comparison is [a pair of networks that ran at the same time](measuring-cpu.md),
so compare only within a row. [The allocator](allocator.md) and [the compiler](profiled-builds.md) have entries of their own.

## The profile is flat

| | µs for each transaction |
|---|---|
| 120 nodes at the peak: 12.6 | `relay` 9.3, `api` 2.2, the store's writer 1.1. Within `relay`: the store's index 1.6, the repair 1.2, writing to sockets 0.9, short IDs 0.8, hashing bodies 0.45 |
| One that is caught up in a heal: about 10 | `relay`'s own code 5.4, the kernel for it 1.2, reading and writing the store 1.1, the test network 1.8 |

In a heal after 70 s, the `relay` thread of 30 nodes spent 19% in the store, 10% on SHA-256, 9% in `send` and `recv`, 6% each on the table of requests, sketch rounds and the allocator, 4% on orphans, and about 3% on locks.

Much of it is cache misses. Chasing pointers through 8 MB took 180 ns a step on that machine, and through 128 MB 440 ns, so a node that shares it with 119 others starts every turn cold.
Three quarters of finding a row in the index is three misses in a chain. With 20 nodes the `api` thread wakes 470 times a second, at about 85 µs each, which shrinks as the load is spread over more nodes.

## What was kept

### Not reconciling what is still in flight

A child waits for its parent at the node that accepts it, so it enters the flood a second late, in slices that probes already covered. Nearly every probe then differed, and every node spent its whole budget on
reconciliations that found nothing. This came out of [another experiment](push.md), as the reason why the slowest transaction of a run took 6 to 8 s.

Waiting a second longer before probing took 15.2 and 15.4 µs to 13.2 and 13.2, and p99 from 1.56 and 1.61 s to 1.52 and 1.28. But it failed two tests, by slowing repairs in networks with no such children.
So the extra second was taken only if late arrivals called for it (`d1b0b77`). Simulated on three seeds, the slowest then took 3.5 to 3.7 s.

### Waking less often

The relay's thread sleeps between ticks of 13 ms (`ee4f567`), which took 16.1 µs to 14.5, and p99 from 1.33 s to 1.37. A submission wakes it, and it does not sleep while there is a backlog.

A first try, with ticks of 8 ms, lacked those two exceptions and was dropped. It took 382 wake-ups a second to 144, and 11.4 µs to 9.6 (not paired, so within the noise). But an OK took 16 ms at p99 and not 8, and it would have paced catching up.

### Data that lies together

These five took off 12 to 16% together. The first two were not measured apart. Sample counts are from `perf record`, over 3 s of a heal, in successive runs.

- **Recent bodies lie end to end in blocks of 60 KiB**, not in an allocation each. The writer reads them in order: its
  samples in user space fell from 602 to 308.
- **An open segment has a list and a small hash table for each slice**, not one tree. [One large table](store-index.md)
  had lost to the tree, since it paused to grow and was slow to sort. Small ones do not pause, and are sorted as plain
  numbers. The first version (`e86d220`) shared one list among all slices, and missed the cache gathering a slice's rows.
  Lists of their own fixed that, but lose about as much in copying as they grow: I could not tell the two apart.
  The price is memory when slices are nearly empty: by reckoning some 200 B for a slice with one row, against 80.
- **Bodies read for a peer share the buffer that they were read into.** `e86d220` also stopped hashing them, and with both
  the `reader` threads' samples in user space fell from 489 to 210. I had reasoned that the peer hashes them anyway. A review
  showed that to be no guard: the peer takes altered bytes for a new transaction, so only a CRC stood behind a promise. They
  are hashed again now. The figures above are from before that, and what it costs was not measured.
- **The writer sleeps only if it is asked again within 2 ms.** Sleeping after every sync was a wake-up for nothing: 340 a
  second became 214.
- **The checker fetches a batch's slots and entries before it judges them, and a cursor needs no allocation** in the
  client. I expected to halve the harness, and got 7%.

| Two pairs of small heals | Before | After |
|---|---|---|
| CPU, µs per transaction | 18.1, 16.6 | 16.0, 13.9 |
| the same, listeners alone | 21.5, 20.1 | 17.7, 16.0 |
| Peak memory, MB | 51, 57 | 47, 45 |
| Time to heal, s | 4.6, 5.4 | 4.3, 3.8 |

| Steady, one pair, µs per transaction | `relay` | `api` | `store-writer` | `harness` | `wan` |
|---|---|---|---|---|---|
| Before | 11.2 | 5.1 | 2.7 | 5.7 | 3.5 |
| After | 10.0 | 5.0 | 2.0 | 5.3 | 3.6 |

### On the evidence of the profile alone

- Recent short IDs have a table for each slice: their samples fell from 5,600 to 2,300. I also halved their rows by keeping half of
  a link's number, a mistake that [short-ids](short-ids.md#what-went-wrong) already records. Rereading that entry caught it.
- A message is encoded once. It had been measured three times first.
- The API's thread is woken once for an answer, not for the verdict and again for the sync. Followers look every 50 ms, not 20.
- Counts are compared before digests. In a heal, hashing slices that were still filling fell from 20% of `relay` to 12%.
- A slice's table grows fourfold, not twofold (`67bb154`). Adding a row fell from 2.1% of `relay` to 1.4%, and the pairs from 9.83 and 10.09 µs to 9.71 and 9.93, which is within the noise.

## What was refused

| Change | µs without | with | p99 without | with | Why not |
|---|---|---|---|---|---|
| Clients wait for the tick too | 15.4 | 14.6 | 1.60 s | 1.76 s | An OK took 18 ms, not 10, and a client that waits for each answer would manage 75 a second |
| The same with a tick of 20 ms | 15.4 | 14.7 | 1.56 s | 1.76 s | The same |
| Announcing every 80 ms, not 40 | 14.9 | 14.1 | 1.53 s | 1.79 s | Users would notice the delay |
| Short IDs of 24 bits, for fewer repairs | 14.8 | 15.1 | 1.43 s | 1.51 s | No gain |
| Looking up a whole batch first, to warm the index | 15.0 | 15.1 | | | No gain |
| Looking up a batch's IDs and parents under one lock, in passes | 9.71, 9.93 | 9.74, 9.90 | | | Finding rows fell from 4.5% to 2.9%, which no pair could see |
| Four shortcuts in the store, at the peak (`4a5c974`) | 8.46, 8.95 | 8.03, 8.80 | | | 2 to 5%, for three copies of state that must be kept in step, and a limit that is no longer exact |
| The same in a heal | 11.50, 10.61 | 11.25, 10.34 | | | |

The four were the faster growth of tables; asking the open segment before the catalog; checking the room only every hundredth time; and a count of orphans by their parents' stamps.

### The disk, and packets

Appending 400 kB at a time to ext4 and syncing every 4 MiB cost 0.47 to 0.64 ns of CPU for a byte, in a small program of its own. Reserving the file first made
that 0.42 to 0.47, aligned writes of 512 KiB 0.41 to 0.52, and both 0.33 to 0.39. The writer is a tenth of a node, so that is 1 to 2%, and reserving
would upset the accounts of the disk. `O_DIRECT` cost 0.17, but a heal would then read its backlog from the disk. None was built.
Writes of 2 MiB cost 3.7 ns. My guess is that those take pages which the VM's host has yet to supply, and that a fresh VM pays this for all of its page cache.

With 32 links a node sends about 440 segments with data and 170 bare acknowledgements a second. A third of them are on links that carry no flood.
Fewer would take a change to the protocol.

## Wrong guesses

- That the allocator and the store were most of the cost. Then that waking up was: a tick of 40 ms gained little more than one of 13.
- That overlapping the index's cache misses would halve them. The time only moved to the loop that warmed the cache.
- That the four shortcuts were all that a store with one lock for each batch could save, so that it was not worth building. [It was built later](cold-caches.md), and saved 15%.
