# Doing less for each transaction

The aim was 60% of the processor time of `b743d6d`, the first design, at 7,000 and at 700 tx/s. The store now takes a whole
parcel at once, and recent short IDs have a table for each slice. That took a node from 7.3 to 6.2 µs for each transaction.
**The aim is missed:** this is 90% of `b743d6d` at 7,000 tx/s, and 96% at 700, which is within the noise. What is left is
spread thin, and mostly goes with messages and wake-ups. [Earlier rounds](cpu.md) found the same.

## The figures

They are from Kestrel's acceptance rig, with 120 nodes at 32 links, on a quiet VM of 32 AMD cores. Each pair of builds took turns three times.

```sh
cargo build --release
rig target/release/tidewire --tmpfs --audit 1 [--rate 700 --seconds 12] [--mtu 1500 --seconds 10]
```

| µs for each transaction | 7,000 tx/s | 700 tx/s |
|---|---|---|
| Before these changes, `7ddc87d` (runs of 15 and 8 s) | 7.81, 7.31, 7.11 | 22.2, 22.2, 22.7 |
| After them | 6.19, 5.97, 6.24 | 21.8, 20.6, 19.8 |
| `b743d6d`, on another such VM | 6.71, 7.26, 6.89 | 20.4, 21.3, 18.9 |
| After them, `45cded0` | 6.17, 6.31, 5.96 | 20.0, 19.0, 19.6 |
| `b743d6d`, on a third | 9.10, 7.20, 6.76 | 20.4, 22.0, 19.1 |
| After all but the last of them | 6.36, 6.02, 6.61 | 19.9, 19.4, 22.7 |

A VM's first run is its slowest, so the first two began with one that is not counted. Listeners cost what they did at `b743d6d` (8.6 µs against 8.8), and the gain is at dial-only
nodes (4.5 against 5.6). A node takes 1 MB more than before these changes. At an MTU of 1,500 the overhead with TCP/IP headers is 21.0 to 21.4 B.

## Where the time went

`perf record -g` of 56 nodes, on a busy Intel machine and without LTO, showed the kernel with under a fifth of the samples. No function had 4%.

| Share of a node | Why | What was done |
|---|---|---|
| The store, on the relay's thread: 18% | Asking for room, looking up and inserting took ten locks and eight searches of B-trees. Each lock waits for the cache misses of the writes before it | `BufferedStore` gathers up to 128 insertions, and they take three locks together. A slice that only the open segment can have is looked up there alone |
| Recent short IDs: 10% | One table of 70,000 rows, in which every look-up and every removal missed the cache | A table for each slice, dropped whole |
| The writer's own code: 3.5% | It cloned and dropped each record, on counts of references that another thread was using | The end of the log is kept in chunks, with one allocation for all their bodies |
| A follower with `sample`: 2% | It was given every transaction, and threw nearly all away | The log does the sampling |
| Sealing frames: 2% | A new, zeroed buffer for each write | One buffer for all links |
| Naps that end with nothing to do | One short wait was taken for a busy spell | The thread naps by its average wait. With the last change, 97 wake-ups a second became 92 at 700 tx/s |

The changes were timed together, not apart. The price of the buffer is that the store's limits are no longer exact: it may overshoot one by
32 KiB and a transaction. `what_is_buffered_cannot_take_the_pool_past_its_size` shows that the slack covers that. Asking for a sync flushes it, so durability is as it was.

## What was tried and left out

Each was a flag or two lines, and none was committed. The busy machine's figures are from small networks that ran at the same time.

| | Busy machine: without, with | Quiet VM, against 6.19, 5.97, 6.24 | Why not |
|---|---|---|---|
| mimalloc | 6.44, 6.13 | | 82 MB, not 37 |
| mimalloc without huge pages | 6.44, 6.19 | 6.90, 5.96, 5.73 | 46 MB, not 37, for no sure gain |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 8.69, 8.30 | 6.24, 5.53, 5.11 | **The best that is left,** for 1.3 MB. But it must be set from outside, and memory under a siege has not been measured with it |
| `opt-level = "s"`, so that less code starts cold | 26.8, 33.4 at 700 tx/s | | A quarter worse |

My wrong guesses: that system calls were the cost; that smaller code would be quicker when cold; and that a few places made most of the allocations.
The allocator has 9% of a node, but no place makes a twentieth of the calls.

## What is left

- **Messages.** From the two rates, a node costs about 10 ms a second and 4.7 µs for each transaction. The first part is three quarters of
  the whole at 700 tx/s. Only fewer messages or longer naps would shrink it, and both delay the flood.
- **Comparing.** In a small heal, `Holdings::add_up` had 26% of the samples and look-ups in the store 8%. That was before `7e91906`. The cost of a transaction that is caught up was not measured.
- **Ten times the peak** (`tidewire-lab testnet scenarios/tenfold.toml --data-dir /dev/shm --rate N --duration 12s`). At 70,000 tx/s `3f9953c` passed three runs
  with a p99 of 0.7 s, where `b743d6d` had 2.4 to 3.1. **But it cost more:** 8.13, 7.95 and 7.76 µs, against 9.06 (the VM's first run), 6.62 and 6.69.
  On other VMs, slightly earlier commits failed: one run at 70,000 had 2% `busy`, and at 85,000, 100,000 and 120,000 most answers were `busy` and nodes had not caught up at the end.
  A listener then uses 85 to 96% of a core. A profile of five overloaded nodes at 100,000 shows three costs that the peak does not have:
  announcements that wait are gone through again for every message (12%); a segment is sealed every second, so look-ups read its index (11%);
  and above 64,000 tx/s every slice counts as [stuffed](stuffed-slices.md), and pays for a set hash (7%).
