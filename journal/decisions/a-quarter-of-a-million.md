# A quarter of a million a second, through an outage

**Status:** current. It continues [heavy-flood](heavy-flood.md) and [beyond-the-ceiling](beyond-the-ceiling.md).

- **The problem.** `surge-outage.toml --rate 250000 --nodes 12` failed with 57 to 59% `busy`, while half of the machine was idle.
- **The choice.** The test network makes its payments on threads of their own. A node's room for submissions, and their turn, grow with the flood. Two look-ups on the relay's thread are cheaper.
- **The number.** Twelve nodes carry **200,000 a second through the outage**, in 2.3 to 3.2 s at p99, where 0.2.1 carries 125,000. **250,000 failed in every run,** and the last build was not run at that rate.
- **What stands in the way.** The relay's thread of the standby gateway, which was then full.

All real runs are of builds with thin LTO, on 32 hardware threads of an AMD Zen 3, with pools in memory, seeds 1 to 3:

    tidewire-lab testnet scenarios/surge-outage.toml --rate RATE --nodes 12 --seed N --data-dir /dev/shm

A script beside them read each thread's `schedstat` and each node's metrics every second.

## Beside 0.2.1

The builds took turns under the new harness, whose own program runs the two nodes that lose power. A build that broke a limit went down by 25,000 for the next seed.
The new one has all the changes on this page and the flood's mark, but still has debts in place of gaps.

| Seed | 0.2.1: rate; p99 from the first submission | Now | Overhead now, B | Heal now, s |
|---|---|---|---|---|
| 1 | 150,000: **never**, with 3.1% `busy` | 200,000: 2.35 s | 7.0 | 13.9 |
| 2 | 125,000: 1.99 s | 200,000: 2.26 s | 6.9 | 21.7 |
| 3 | 125,000: 2.54 s | 200,000: 3.15 s | **8.4**, where 8 are allowed | 28.3 |

At 200,000 no node counted any `busy`. The busiest relay thread took 49 to 51% of a core before the outage and 65 to 76% in its first 5 s. Before the last three changes that was 56 to 61% and 69 to 83%, on another host.
So there is room above 200,000, which was not measured. `ac8c8c6` was not run.

At 100,000 a second with `--set load.hot_keys=0.08`, one run each on seed 3:

| `load.requests` | p99 from the first submission | To an OK, p99 | Limits broken |
|---|---|---|---|
| `streams` | 2.17 s | 0.15 s | None |
| `singles` | 2.12 s | **1.06 s** | That one, of 1 s |

## Following the bottleneck

| Build | Rate | Accepted before the outage, thousands a second | `busy` | Never accepted | From the first submission: p50; p99 | The bound |
|---|---|---|---|---|---|---|
| `7fa8e656` | 250,000 | 140 to 230 | 57 to 59% | 21 to 24% | 5.0 to 6.3 s; never | The harness's one task for all clients, at 94 to 97% of a core |
| The same | 175,000 | All | 1.2 to 2.7% | Up to 1.5% | 0.5 s; never, 2.6 s, never | The standby's room |
| Payments made on one other thread; more room; prefetched short IDs | 250,000 | 150 to 240 | 39 to 54% | 6 to 17% | 2.7 to 3.8 s; never | That thread: page faults, and glibc's lock |
| The same | 200,000 | All | 0.9 to 3.4% | Up to 1.5% | 0.6 to 0.8 s; never, 2.7 s, 22 s | The standby took one batch in each turn, and others waited out their 0.9 s |
| Two threads and mimalloc in the harness; a longer turn for clients | 250,000 | **All** | 21 to 39% | 2.5 to 4.1% | 2.1 to 2.8 s; never | The standby's relay thread, at 90 to 92% |

The changes of one row were not timed apart on a quiet machine.

**A few refusals are enough to fail.** The scenario's clients send a refused payment to another node. A hot account's chain that is scattered so advances by one link for each crossing of the network, and never catches up.
Its children then fill the waiting rooms. The hot accounts at the dead gateway are some 2% of the load, so 7,000 refusals at the wrong moment make the p99 *never* ([T861](../bugs/closed/T861-failover-refused-in-a-heavy-flood.md)). That is by reading, and fits the counts.

## Where the time goes

This is the last row above. Shares are of one core, for the ten nodes that stay up: their mean, and the busiest thread. The floors are those of [gateway-path](gateway-path.md#the-roofline-of-each-stage) and of a trial, on faster processors.

| Stage | Steady, % | µs for each payment | Floor, µs | First 5 s of the outage, % |
|---|---|---|---|---|
| The relay's thread: short IDs, index, log, passing on | 48 to 51; **64 to 74** | 2.0; 2.6 to 3.0 | 0.2 to admit. A model that also relays, without announcements, takes 0.7 to 1.3 | 53 to 68; **90 to 92** |
| Links' workers: sockets, cipher, hash | 27 to 31; 29 | 1.2 | 0.4 | 22 to 27; 28 |
| Set hashes, without AVX-512 | 29 to 30 | 1.2 | 0.3 with AVX-512 | 17 to 23 |
| The API, with the harness's follower | 12 to 13; 20 | 0.5 | 0.35 for each that is submitted | 10 to 11; 18 |
| The writer | 10 to 11 | 0.4 | 0.2 | 8 to 9 |
| The harness in all: followers and clients; wires; making payments | 320 to 330; 172; 47 | | | 240 to 290; 104 to 129; 45 |
| The machine is idle | 25 to 33% | | | 29 to 69% |

A relay's thread waited for a core for 5 to 7% of the time at most, and no disk was involved. So the last were last because **one thread computes**, and not because the machine is full:

- The standby is a listener. It relays the flood, takes 120,000 a second, and has a second of those to make up. It managed about 215,000 a second in all, at some 4.5 µs each.
- Its submissions without a receipt grew by 30,000 a second or more, to over 200,000. Its clients then got a window.
- One node, in each run, fell up to 500,000 to 900,000 behind. I did not check whether the standby was its upstream peer.
- The two nodes that came back had not caught up after 45 s, amid the retries. At 200,000 they took 21 to 23 s of the 30, at about 200,000 a second with their relay's thread at 80 to 86%. In one profile three tenths of that went on summaries of slices that were still filling.

**The protocol itself carries it.** In the simulator, with three cores for each node (`--set network.cores=3`, seed 3, an outage of 8 s), p99 was 3.1 s and nothing was refused.

So the standby needs a quarter less for each payment. Its profile is flat: short IDs 20%, the index 12%, the trees of waiting children 12%, the kernel 10%, sorting announcements 4%.
No single cut gives that. Naming and resolving announcements on the links' workers would, and is a new design.

## Each change's own gain

These are shares of the relay's thread in one profile before and one after, on a very busy Zen 5.

| Change | Gain |
|---|---|
| Short IDs are prefetched 32 at a time | `seen.rs` and its tags: 19% to 5% at 140,000 a second. With more neighbours and a busier machine it was 20% again |
| A filter before the trees of waiting children | Those took 12% at a standby. Not measured by itself |
| The whole heap of a heavy flood in huge pages | Page faults were half of the kernel's time. glibc's switch for the same showed **no gain** in two pairs of noisy runs |

## Wrong guesses

- **That the harness would say when it is the bound.** It times its runtime's timers, which stay prompt while one task is full: 19 ms, in a run that was a fifth short of its rate. The accepted rate for each second showed it.
- **That one more thread would do.** It stood at 76% of a core and still fell short. It was probably asleep on the allocator's lock, since the clients free what it allocates.
- **That a turn of the links brings 32 messages.** Their room is 256 KiB for each direction, or about 1,300 payments in all. So the clients' turn is now a fiftieth of a second, where the last row had a twenty-fifth.
- One set of runs with fat LTO is void: the host took 120 to 200 core-seconds of each, and even 200,000 failed.
