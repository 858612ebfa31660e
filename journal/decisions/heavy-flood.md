# 100,000 a second through a failure

**Status:** current.

- **The problem.** `c1710f9c` collapses in a surge to 100,000 tx/s. Its windows, tags and queues were sized for 7,000, and one thread did all the work on bytes.
- **The choice.** Keep the flood. From 16,000 tx/s it is *heavy*: its limits grow with the rate, and a link that is opening is given time. Busy links get [more connections](lanes.md), and move to other threads.
- **The number.** p99 from the first submission is 0.7 s, and 2.1 to 2.6 s while the busiest gateway and a listener lose power. That is two runs of three.
- **The misses.** The third run was short of processor time, and collapsed. Overhead through the outage is 16 to 21 B, where the limit is 8. And 250,000 tx/s held only [later](cache-misses.md#results).

## The figures

The collapse and the overhead below [have since been traced](late-flood.md).

Release builds took turns on a VM of 32 AMD cores. The two scenarios ran at the same time, each with its 16 nodes and its harness on 16 cores. The nodes that lose power run the new code in both columns.

    tidewire-lab testnet scenarios/surge.toml --seed N --data-dir /dev/shm --binary BUILD

| | Seed | `c1710f9c`: p50; never accepted | Now: p50, p99 | Never accepted | Overhead, B | CPU at listeners, µs |
|---|---|---|---|---|---|---|
| `surge.toml` | 1 | 9.5 s; 29% | p90 **14 s** | 0.3% | 13.6 | 12.6 |
| | 2 | 7.6 s; 27% | 0.56, 0.70 s | None | 4.7 | 5.8 |
| | 3 | 3.3 s; 1.3% | 0.52, 0.69 s | None | 4.7 | 5.6 |
| `surge-outage.toml` | 1 | Never; 42% | 1.9 s, **never** | 2.6% | 16.4 | 14.3 |
| | 2 | 11.4 s; 36% | 0.49, 2.07 s | None | **20.9** | 8.0 |
| | 3 | 4.8 s; 7.8% | 0.43, 2.62 s | None | **15.9** | 7.1 |

The p99 of `c1710f9c` was *never* in all six, with 8 s to drain. No restart lost an OK, and the new code delivered all that it accepted. Its collapsed outage also broke `ready`, in a way that I did not look into.
On seed 1 the VM's cores were 92% busy, and waited far longer for the host's than on the others. I did not trace that collapse. Alone on another such VM, `2919f435` took 0.66 and 1.86 s on that seed, with 4.3 and 9.6 B.

Of the outage's overhead, 9 to 14 B are duplicates, and about a million orphans were dropped. In the simulator only the two nodes that come back drop any.
It has doubled since `2919f435`. Both the stream for backlogs and the changes below came in between, and both seem to add to it.
Eight nodes at 50,000 tx/s had 13.3 and 11.9 B with only the stream (`7f9c8b3f`, a release build), and 17.1 and 15.0 B with both (a dev build). Their p99 fell from 5.1 and 2.1 s to 2.1 and 1.9 s.

## Cold links

After the outage, the dead nodes' downstream peers and the new gateway all start on idle connections. A trace of every node showed what made that worse than TCP's slow start:

- A node passed for behind 1.5 s after its new upstream peer began to announce, just as the link had opened. It gave up the flood, and pulls brought a tenth as much.
- The protocol's window opened only after the announcements had opened TCP's.
- Peers dropped the announcements of the new gateway, which was a stranger to them. It repeated those 3 s later.
- A gateway that was backed up sent its one copy to its oldest first hop, which was 300 ms away.

| Simulated, with a ramp of 1 s and an outage 2 s later. p99, s | Seed 2 | Seed 4 | Seed 7 |
|---|---|---|---|
| Before | Never (p50 3.7) | 4.8 | 3.1 |
| A new upstream peer gets time, and a window of a second; the quickest first hop goes first | Never (p50 1.0) | 4.8 | 3.0 |
| And upstream peers and first hops share room for a million short IDs | 3.5 | 2.5 | 3.0 |

*Never* means not within 2 s of the load's end. These seeds were used for the design; seed 9 took 2.1 s.
I expected the larger window to gain most. It gained about two round trips of thirteen, since TCP is nearly as slow to open. Real nodes also passed for behind in a step from rest, so a peer that announces a heavy flood now counts as prompt while its deliveries grow or outrun its announcements. That rule showed no clear gain by itself.

A second upstream peer that is always warm would save most of the rest. By reckoning it costs nodes that only dial 2.7 B and their pushes, so it was not built.

## The store

Beyond 190,000 tx/s, every other segment was sealed while the flood was still in it, and clients were refused while two were being sealed. Now the newest waits, and a fourth segment's rows fit in memory.
Three overloaded nodes at 230,000 tx/s answered 1.7 and 2.3% `busy` before, and none in two runs after. Look-ups took a sixth less. The writer's queue now holds a second of a heavy flood, where it held a quarter at 100,000 tx/s. That was not measured on a real disk.

## The highest rate

| `highest-rate.toml`, eight nodes on 32 cores | p99 | Never accepted |
|---|---|---|
| 200,000 tx/s, `2919f435`, one run | 3.2 s, with the backlog still growing | None |
| 250,000, three runs | Never | 563,000 to 787,000 |
| 300,000 twice, and 350,000 | Never | 1.0 to 1.8 million |

So the ceiling was about 200,000. The relay's thread bounds it: the busiest three were 95 to 98% busy, while most cores idled.
Its largest cost is [the set hash](stuffed-slices.md), which every slice needs above 128,000 tx/s. That takes 1 µs of 3.6 with AVX2, which is what these VMs used. Resolving short IDs and look-ups in sealed segments come next.
The next step is to add to set hashes on another thread. Beyond the ceiling, p50 was 3 to 10 s and the limit on delivery was broken.
