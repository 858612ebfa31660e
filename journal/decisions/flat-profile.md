# Cutting a flat profile

**Status:** current, and [continued](cache-misses.md).

- **The problem.** A payment cost a node 7 µs at 7,000 tx/s, against a floor of about 1. The aim was 70% of that.
- **The choice.** Many small cuts, since no function has 5% of the time. Most spare cache misses, as [before](cold-caches.md).
- **The number.** A node takes 79 to 90% of what `c1710f9c` does. **The aim is missed.**

## The figures

Release builds took turns on Kestrel's acceptance rig, with its defaults of 120 nodes and 32 links, on a VM of 32 AMD cores.

| Seeds 1 to 3 | CPU, µs | p99, s | Overhead, B |
|---|---|---|---|
| `c1710f9c` | 7.74, 7.48, 6.88 | 1.09, 1.07, 0.94 | 5.26, 4.98, 4.90 |
| Now | 6.77, 5.93, 6.21 | 1.08, 1.12, 1.05 | 5.06, 4.52, 4.80 |
| Now, with 8 links, beside another run | 5.91, 5.84, 5.68 | 1.11, 1.10, 0.88 | 4.72, 4.65, 4.51 |

From 8 links to 32, overhead grows by 7% at most.

## The changes

There are no figures for each by itself.

| Change | Commit |
|---|---|
| Each thread keeps lists of the blocks that it has freed. glibc's allocator had 7% of the time | `05822c11` |
| Three transactions are hashed at once | `4d082932` |
| The index's cache lines are fetched for a whole batch | `e00cc0da` |
| Naps of 16 ms in place of 13, with fewer ticks. The sockets are read before a batch is closed | `50f54a3d` |
| Each link's state is in a sorted list | `6b7c0d5c` |
| Followers wake at the turns of the timer wheel | `0aa7b41b` |
| A plain batch goes round the router | `1528a846` |
| A tick no longer builds the whole status | `b603b3f2` |
| *Removed:* a pass to fetch the cache lines of short IDs took as long as it saved | `9d1ccbbd`, `5aa4f1e3` |

Longer naps [gained 3 to 5%](cold-caches.md#another-tenth) when last tried, and make every hop wait.

## What is left

From `perf` of 56 nodes, with thin LTO:

| Share of a node | |
|---|---|
| The protocol and the index | 33% |
| Links: sockets, ciphers, hashing and decoding | 18% |
| The rest of the relay's thread, with waking and sleeping | 20% |
| The API, for the rig's batches and its follower | 16% |
| The writer, of which half is the kernel's new pages | 13% |
