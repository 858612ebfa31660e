# Doing less for each transaction

**Status:** current.

- **The problem.** A node cost 7.3 µs of processor time for each transaction, no less than the first design (`b743d6d`). The aim was 60% of that design's cost, at 7,000 and at 700 tx/s.
- **The choice.** Take fewer locks and miss the cache less. The store takes a whole batch of bodies at once, recent short IDs have a table for each slice, and the heap is in huge pages.
- **The number.** The first two took a node to 6.2 µs. Huge pages and fewer look-ups took [another tenth](#another-tenth).
- **The aim is missed.** A node takes 80% of what `b743d6d` does at 7,000 tx/s, and 84% at 700. What is left is spread thin, and mostly goes with the number of messages. [Earlier work](cpu.md) found the same.

## The figures

They are from Kestrel's acceptance rig, a test harness that is not in this repository, with 120 nodes at 32 links, on a quiet VM of 32 AMD cores. Each pair of builds took turns three times.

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
| Naps, in which the relay's thread lets input gather, that end with nothing to do | One short wait was taken for a busy spell | The thread naps by its average wait. With the last change, 97 wake-ups a second became 92 at 700 tx/s |

The changes were timed together, not apart. The price of the buffer is that the store's limits are no longer exact: it may overshoot one by
32 KiB and a transaction. `what_is_buffered_cannot_take_the_pool_past_its_size` shows that the slack covers that. Asking for a sync flushes it, so durability is as it was.

## What was tried and left out

Each was a flag or two lines, and none was committed. The busy machine's figures are from small networks that ran at the same time.

| | Busy machine: without, with | Quiet VM, against 6.19, 5.97, 6.24 | Why not |
|---|---|---|---|
| mimalloc | 6.44, 6.13 | | 82 MB, not 37 |
| mimalloc without huge pages | 6.44, 6.19 | 6.90, 5.96, 5.73 | 46 MB, not 37, for no sure gain |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 8.69, 8.30 | 6.24, 5.53, 5.11 | It must be set from outside. The node now [asks for them itself](allocator.md) |
| `opt-level = "s"`, so that less code starts cold | 26.8, 33.4 at 700 tx/s | | A quarter worse |

My wrong guesses: that system calls were the cost; that smaller code would be quicker when cold; and that a few places made most of the allocations.
The allocator has 9% of a node, but no place makes a twentieth of the calls.

## Another tenth

These took the rig from 5.89, 5.79 and 5.51 µs (`61c454a`) to 5.37, 5.38 and 5.04, in turn on a quiet VM, for 1.5 MB. They were timed together.

| Why | What was done |
|---|---|
| A node wakes with a cold TLB | The first 28 MB of the heap are [huge pages](allocator.md) (`60cfd2c`) |
| Each neighbour's announcement of a transaction was looked up again at every message, until the body came | It notes which request the short ID is owed under, and waits for that to end (`fc95e8d`) |
| A slice's index was copied as it grew | It starts as large as that of a slice which has had time to fill (`79e1e62`) |
| A segment was sealed while the flood was still in its slices, so look-ups read its index | Sealing waits 750 ms (`79e1e62`) |
| Above 64,000 tx/s every slice paid for a [lattice hash](stuffed-slices.md), a tenth of the node | That begins at 8,192 in a slice (`2683fc3`). The price: one late transaction can have twice as many hashed again |

| µs for each transaction, in turn | 7,000 tx/s, for 12 s | 700 tx/s, for 8 s |
|---|---|---|
| `b743d6d` | 6.63, 7.31, 6.71 | 24.6, 23.5, 24.0 |
| `83885a9` | 5.38, 5.64, 5.23 | 18.5, 20.1, 21.2 |

On the busy machine, variants were compared within one network, each node running one of them, with each node's time corrected for what it sent and for its clients.
None of these was committed:

| Tried | Against the usual, at 7,000 and 700 tx/s | Why not |
|---|---|---|
| Naps of 20 ms, always | 97%, 97% | Every hop waits longer |
| Naps of 30 ms, and followers served every 100 ms | 95%, 89% | The same |
| mimalloc with huge pages | 95%, 92% | 70 MB, not 35 |
| One buffer for the messages of all links | Not timed apart; 1% by the profile | Each link that waits for the disk would hold one |
| Keeping up to 40 MB of fresh bodies in memory, not 8 | Not timed apart | It does nothing below 25,000 tx/s, and raises a bound on memory |

My wrong guess this time was that wake-ups were the fixed cost. Halving a listener's, from 79 a second to 39, saved 14% of its thread at 700 tx/s. The cost goes with messages, each of which finds its link's state cold.

## What is left

- **Messages.** From the two rates, a node costs about 11 ms a second and 3.7 µs for each transaction. The first part is four fifths of
  the whole at 700 tx/s. Probes and their echoes are about half of the messages of a node that only dials, and the bound under siege needs them.
- **Comparing.** In a small heal, `Holdings::add_up` had 26% of the samples and look-ups in the store 8%. That was before `7e91906`. The cost of a transaction that is caught up was not measured.
- **Ten times the peak** (`tidewire-lab testnet scenarios/tenfold.toml --data-dir /dev/shm --rate N --duration 12s`, one run each). At 70,000 tx/s a node now takes 5.9 µs, against 7.9 at `61c454a`.
  **85,000 keeps every promise**, with a p99 of 0.66 s, where `61c454a` failed with 24% `busy`. **100,000 and 120,000 fail**, with 54 and 74% `busy` and nodes still behind 10 s after the load.
  Listeners then use a whole core, and a node that has fallen behind costs twice as much. Processor time is not the only limit: the simulator charges nothing for it, and
  at 120,000 has a p99 of 5.6 s over the first 8 s. Wide tags from 512 or 2,048 in a slice did not clearly help there. Windows have to open from 64 to tens of thousands, and one TCP window does not carry 384 Mbit/s across an ocean; which of those matters was not shown.
