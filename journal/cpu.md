# Where a node's CPU goes

A node cost 15 to 22 µs per transaction in the test network, too much for 100 of them to heal a long partition on one
machine of 32 cores. The aim was 7 µs. A first round of changes took off 12 to 16%, and [a second](#the-second-round) went
after what that left. [A third](#the-third-round) found more in the compiler than in the code, and [a fourth](cold-caches.md) built the store that the third turned down. The figures that stand are in [results](../results/archive/real.md#cpu-and-memory).

## Measuring

```sh
tidewire-lab testnet scenarios/partition-even.toml --outbound 8 --nodes 14 --duration 30s --warm-up 2s \
    --set 'fault.0.lasting="20s"' --set 'fault.0.at="1s"' --data-dir /dev/shm
```

The machine was a shared VM, where one binary's `relay` thread took anything from 7.2 to 12.4 µs per transaction, from
one minute to the next. Runs made one after the other misled me: they showed huge pages saving a fifth of that thread.
Only two networks **running at the same time** could be compared, and every comparison here is such a pair unless it
says otherwise. Figures by thread are from `/proc/*/task/*/schedstat` over 7 s of steady relay, with 16 nodes.

| Two pairs of the command above | Before | After |
|---|---|---|
| CPU, µs per transaction | 18.1, 16.6 | 16.0, 13.9 |
| the same, listeners alone | 21.5, 20.1 | 17.7, 16.0 |
| Peak memory, MB | 51, 57 | 47, 45 |
| Time to heal, s | 4.6, 5.4 | 4.3, 3.8 |

| Steady, one pair, µs per transaction | `relay` | `api` | `store-writer` | `harness` | `wan` |
|---|---|---|---|---|---|
| Before | 11.2 | 5.1 | 2.7 | 5.7 | 3.5 |
| After | 10.0 | 5.0 | 2.0 | 5.3 | 3.6 |

## What was kept

The first two were not measured apart. Sample counts are from `perf record`, over 3 s of a heal, in successive runs.

- **Recent bodies lie end to end in blocks of 60 KiB**, not in an allocation each. The writer reads them in order: its
  samples in user space fell from 602 to 308.
- **An open segment has a list and a small hash table for each slice**, not one tree. [One large table](store-index.md)
  had lost to the tree, since it paused to grow and was slow to sort. Small ones do not pause, and are sorted as plain
  numbers. The first version (`e86d220`) shared one list among all slices, and missed the cache gathering a slice's rows.
  Lists of their own mended that, but lose about as much in copying as they grow: I could not tell the two apart.
  The price is memory when slices are nearly empty: by reckoning some 200 B for a slice with one row, against 80.
- **Bodies read for a peer share the buffer that they were read into.** `e86d220` also stopped hashing them, and with both
  the `reader` threads' samples in user space fell from 489 to 210. I had reasoned that the peer hashes them anyway. A review
  showed that to be no guard: the peer takes altered bytes for a new transaction, so only a CRC stood behind a promise. They
  are hashed again now. The figures above are from before that, and what it costs was not measured.
- **The writer rests only if it is asked again within 2 ms.** Sleeping after every sync was a wake-up for nothing: 340 a
  second became 214.
- **The checker fetches a batch's slots and entries before it judges them, and a cursor needs no allocation** in the
  client. I expected to halve the harness, and got 7%.

## What did not help enough

These were a flag or a few lines each, and were not committed.

| Tried | Gain | Why not |
|---|---|---|
| mimalloc | 12% of `relay`, 2% of `api` | 73 MB steady against 31. In heals (not paired) 140 MB, or 95 without huge pages |
| Huge pages in glibc (`GLIBC_TUNABLES`, one arena) | 7% of `relay`, none of `api` | It can only be set from outside the process |
| One codegen unit | None | |
| Fat LTO and one codegen unit | 13%, 5% and 5% in three pairs | A rebuild took 2 minutes, not 35 s |
| The relay napping to wake at most every 8 ms | 11.4 to 9.6 µs (not paired, so within the noise); 382 wake-ups a second to 144 | An OK took 16 ms at p99, not 8, and it would pace catching up |

jemalloc was not tried.

## What the first round left

My wrong guess was that the allocator and the store were most of the cost. Much of it is waking up cold. With 20 nodes
the `api` thread wakes 470 times a second, at about 85 µs each, and the writer and `relay` wake for the same submissions.
That part should shrink as the same load is spread over more nodes, so small networks overstate what a node costs.

Subtracting 3 s of steady relay from 3 s of a heal puts a transaction that is caught up at roughly 10 µs: 5.4 in the
`relay` thread's own code, 1.2 in the kernel for it, 1.1 in `reader` and the writer, and 1.8 in the test network. No
function has a tenth of the `relay` thread. The largest are SHA-256, and cache misses in the protocol's hash maps.

## The second round

A profile with frame pointers, of 120 nodes at the peak, was flat again. Of 12.6 µs the `relay` thread had 9.3, `api` 2.2 and
the writer 1.1. Within `relay`: the store's index 1.6, the repair 1.2, writing to sockets 0.9, hashing bodies 0.45, short IDs
0.8. Chasing pointers through 8 MB took 180 ns a step on that VM, and through 128 MB 440 ns, so a node that shares a
machine with 119 others starts every turn cold.

Each row is a pair of networks running at the same time, on a machine that had other work too. So compare only within a row.
Two equal networks differ by up to 5%, since their links are drawn at random.

```sh
tidewire-lab testnet scenarios/peak.toml --nodes 56 --set network.listening=0.65 --warm-up 6s --duration 12s --data-dir /dev/shm
```

| Change | µs without | with | p99 without | with | Kept |
|---|---|---|---|---|---|
| The relay's thread naps between beats of 13 ms (`ee4f567`) | 16.1 | 14.5 | 1.33 s | 1.37 s | Yes |
| The flood's tail is waited for before probing, two pairs | 15.2, 15.4 | 13.2, 13.2 | 1.56, 1.61 s | 1.52, 1.28 s | Yes |
| Clients wait for the beat too | 15.4 | 14.6 | 1.60 s | 1.76 s | No: an OK took 18 ms, not 10, and a client that waits for each answer would manage 75 a second |
| The same with a beat of 20 ms | 15.4 | 14.7 | 1.56 s | 1.76 s | No |
| Announcing every 80 ms, not 40 | 14.9 | 14.1 | 1.53 s | 1.79 s | No |
| Short IDs of 24 bits, for fewer repairs | 14.8 | 15.1 | 1.43 s | 1.51 s | No |
| Looking up a whole parcel first, in a tight loop, to warm the index | 15.0 | 15.1 | | | No |
| jemalloc, with one arena and huge pages or without | 13.8, 13.6 | 14.4, 14.2 | | | No: and 8 to 16 MB more |

**Napping** had been tried in the first round and dropped, because it delayed clients and paced catching up. It need do neither:
a submission ends the nap, and a backlog suspends napping.

**The largest gain was not in the profile's top lines, and was not looked for.** Children that wait at a node's door for a
parent enter the flood a second late, and landed in slices that probes already covered. So nearly every probe differed, and every
node spent its whole budget on exchanges that found nothing. This came out of [another experiment](push.md), as the reason why the
slowest transaction of a run took 6 to 8 s. The pairs above simply added a second to the settling delay. That failed two stories,
by slowing repairs in networks that have no such children, so now the extra second is taken only if the tail of arrivals
calls for it (`d1b0b77`). Simulated on three seeds, the slowest then took 3.5 to 3.7 s.

Kept without a pair of their own, on the evidence of the profile alone:

- Recent short IDs have a table for each slice: their samples fell from 5,600 to 2,300. I also halved their rows by keeping half of
  a link's number, a mistake that [short-ids](short-ids.md#what-went-wrong) already records. Rereading that entry caught it.
- A message is encoded once. It had been measured three times first.
- The API's thread is woken once for an answer, not for the verdict and again for the sync. Followers look every 50 ms, not 20.
- Counts are compared before digests. In a heal, hashing slices that were still filling fell from 20% of `relay` to 12%.
- Fat LTO, whose slow rebuild no longer matters now that the dev profile is optimised.

Wrong guesses: that waking up was most of the cost (a beat of 40 ms gained little more than one of 13), and that overlapping the
index's cache misses would halve them (the time only moved to the warming loop).

It ended at 7.4 to 8.4 µs, where the first commit takes 12.5 to 14 on the same machines. **The aim of 7 is missed.** Making clients wait for
the beat and announcing every 80 ms would each take off about 5%, and together should about reach it. They were left out since users
would notice the delay, and nobody would notice half a percent of a core. I thought that a store that takes a whole
parcel under one lock would cost nothing and gain much, since its index is a sixth of the `relay` thread.

## The third round

A run of 10,000 nodes puts some 50 on each machine of 8 cores, and a heal fills those. So I went looking again.

In a large network a node has hardly any clients, so these runs give clients to a tenth of the nodes. That puts them all on one side
of the partition, and the backlog flows one way. Two to four networks ran at the same time on the same 8 cores, from the same
seed, with 10 to 28 nodes each. Several such runs were judged overloaded. Figures are the report's µs per transaction; compare only within a row.

```sh
tidewire-lab testnet scenarios/peak.toml --nodes 18 --outbound 12 --warm-up 5s --duration 14s --seed 1 \
    --set network.listening=0.9 --set load.submitters=0.1 --data-dir /dev/shm
tidewire-lab testnet scenarios/partition-even.toml --nodes 12 --outbound 8 --warm-up 2s --duration 34s --seed 1 \
    --set 'fault.0.at="1s"' --set 'fault.0.lasting="24s"' \
    --set network.listening=0.8 --set load.submitters=0.1 --data-dir /dev/shm
```

### The 9% that I could not find

Runs of 120 nodes, made in turn, had put `cb70f8b` 9% above `68662cc`. The suspect was the single heap (`M_ARENA_MAX`), which
I switched off by preloading an empty `mallopt`. Here every node has clients.

| | `68662cc` | `cb70f8b` | without the single heap |
|---|---|---|---|
| 16 nodes, 10 links | 15.03 | 14.72 | 14.66 |
| the same, another seed | 14.98 | 14.70 | 14.74 |
| 36 nodes, 32 links | 10.79 | 10.92 | |
| 80 nodes, half listening, 32 links, 1,500 tx/s | 15.88 | 16.15 | |
| the same, another seed | 13.73 | 13.92 | |

The heap costs nothing, and stays. With 32 links the later code costs 1 to 2% more. The rest either takes 120 nodes at the full rate to
show, which did not fit these cores twice, or came from making the runs in turn.

### The code

In a heal after 70 s, the `relay` thread of 30 nodes spent 19% in the store, 10% on SHA-256, 6% on the record of downloads, 6% answering
trades, 6% in the allocator, 4% asking for parked children, and 9% in `send` and `recv`. Of the time in finding a row, three quarters is
three cache misses in a chain. The instructions that lock and unlock are about 3% of the thread.

| Tried | Without | With | Kept |
|---|---|---|---|
| A slice's table grows fourfold, not twofold (`67bb154`) | 9.83, 10.09 | 9.71, 9.93 | Yes: within the noise, but adding a row fell from 2.1% of `relay` to 1.4% |
| And a parcel's IDs and parents are looked up under one lock, in passes, so that the misses overlap | 9.71, 9.93 | 9.74, 9.90 | No: finding rows fell from 4.5% to 2.9%, which no pair could see |
| Four things together, at the peak (`4a5c974`, and see below) | 8.46, 8.95 | 8.03, 8.80 | No |
| the same in a heal | 11.50, 10.61 | 11.25, 10.34 | No |
| mimalloc without huge pages | 9.71, 9.93 | 9.66, 9.99 | No: and 46 MB, not 39 |

The four were the faster growth; asking the open segment before the catalog; checking the room only every hundredth time; and a count of
parked children by their parents' stamps. They are about all that a store with one lock for each parcel could save, so I did not build that store.
They gain 2 to 5%, for three copies of state that must be kept in step and a limit that is no longer exact.

glibc without its fast bins, or with a larger cache for each thread, was 3% worse in one run each. The relay allocates about once for two transactions, in some
thirty places, none of which has more than a tenth of the time.

### The compiler, and huge pages

A flat profile of code that always starts cold is what profile-guided optimisation is for. The first build was trained by hand, and the
second by [`deploy/build-profiled`](../deploy/build-profiled). That cannot record values, such as the sizes of copies, since the test network kills its nodes.

| | `cb70f8b` | Profiled | And huge pages |
|---|---|---|---|
| First build, peak | 7.72, 7.76 | 7.06, 7.16 | 6.98, 6.78 |
| First build, heal | 9.04, 10.53 | 8.30, 9.96 | 7.83, 9.57 |
| Second build, peak | 5.71, 7.21 | 5.29, 6.72 | 5.36, 6.64 |
| Second build, heal | 9.25 | 8.63 | 8.22 |

**That is 5 to 9% for no line of code**, and more than all the changes above. It is not the default, because it needs a tool that Rust does not install
and two slow builds. The profiled builds also have the faster growth of tables.

**Runs of 120 nodes did not confirm it.** On a machine of 32 cores with nothing else to do, I alternated a plain build of `7b1c108` with a profiled one of `033d43b`:

```sh
tidewire-lab testnet scenarios/peak.toml --warm-up 6s --duration 20s --data-dir /dev/shm
```

| | CPU, µs: the warm-up | three runs | median | Last node, p99, s |
|---|---|---|---|---|
| `7b1c108` | 11.99 | 10.05, 9.68, 8.93 | 9.68 | 1.52, 1.41, 1.40 |
| `033d43b`, profiled | 8.70 | 9.98, 9.18, 9.55 | 9.55 | 1.46, 1.77, 2.01 |

That is 1% less, where one build's runs differ by 12%. The later commit also has changes to the flood and the repair, so this does not isolate the build.
The gain is shown only in small networks that ran side by side.

Huge pages are `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`; with the first build, the thresholds for `mmap` and trimming were raised too. Tried apart in two heals, huge
pages took 10.10 and 10.07 to 9.70 and 9.11, and the thresholds to 10.14 and 9.61. At the peak they gain little, and they cost up to 4 MB.
**They are not in the systemd unit**, because they have not been cleared under attack. The one run of `siege.toml` with them overloaded the 8 cores and
broke six promises, memory among them (86 MB), and cannot say whether they had a part in that.

Three of these small heals broke a promise. Two were among four networks on the 8 cores, without a profiled build, and I did not keep their
reports. The third broke `storm` (3.8) with no duplicates, probably at a node on the clients' side, which has next to nothing to gain.

### The writer, and packets

Appending 400 kB at a time to ext4 and syncing every 4 MiB cost 0.47 to 0.64 ns of CPU for a byte, in a small program of its own. Reserving the file first made
that 0.42 to 0.47, aligned writes of 512 KiB 0.41 to 0.52, and both 0.33 to 0.39. The writer is a tenth of a node, so that is 1 to 2%, and reserving
would upset the accounts of the disk. `O_DIRECT` cost 0.17, but a heal would then read its backlog from the disk. None was built.
Writes of 2 MiB cost 3.7 ns. My guess is that those take pages which the VM's host has yet to supply, and that a fresh VM pays this for all of its page cache.

With 32 links a node sends about 440 segments with data and 170 bare acknowledgements a second. A third of them are on links that carry no flood.
Fewer would take a change to the protocol.
