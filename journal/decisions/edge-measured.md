# What a gateway, a ledger and a customer get, and what bounds it

**Status:** current.

Release builds on a quiet virtual machine with 32 AMD EPYC cores and ext4 on a virtual disk. Payments are 400 B. Each cell has three runs, taken in turn with `c1710f9c`.

## Features

| | `c1710f9c` | Now | Aim |
|---|---|---|---|
| An OK, and one with `until=relayed`: p50 in ms, three nodes | 3.0, and 102 to 203 | 0.6 to 0.7, and 5.0 to 5.2 | 10 more |
| `submit --format lines`, a second | 5,988, 6,998, 7,768 | 104,764, 108,476, 118,307 | 100,000 |
| With `--until-relayed` | 279, 425, 290 | 107,928, 108,356, 100,529 | 50,000 |
| Lookups of held IDs, in a pool of a million | | 614,062, 656,473 | 200,000 |
| Of absent ones, with 32 links | | 23,967, 23,961 | 20,000 |
| Another client's GETs refused meanwhile | | None | None |
| Four workers, offered 70,000 a second, through a worker's death and their node's | | 69,533 to 70,212 in each stage, at most 10,000 behind, each payment once | 70,000 |
| One stream of 100,000 keys, through its node's death | | All 10,000 once, and no others | |
| Honest payments accepted of 10,000, beside 48 connections of forged batches | 250, 100, 360 | All, at a p99 of 12 to 16 ms | 99% |
| Accepted a second of 50,000 singles, on eight cores | 974, 2,054, 14,306 | All, at a p99 of 58, 50, 55 ms | 250 ms |

`submit` had 300,000 lines, and 1,000 for `c1710f9c`. The honest customer sent for 5 s on 16 connections, so `c1710f9c`'s slow answers also left some unsent.
The commands are `tidewire-lab scale FOLDER` with `lookups`, `workers`, `key-set` and `singles --duration 4s`. The first three ran side by side on a RAM disk, and only two of their runs were recorded.

| One process, against three nodes | Python | TypeScript |
|---|---|---|
| One payment until it is relayed, in ms | 5.0 to 5.2 | 5.1 to 5.3 |
| 50,000 by `submit`, until relayed, a second | 19,400 to 23,400 | 37,000 to 46,400 |
| Lookups a second | 233,000 to 290,000 | 250,000 to 335,000 |
| Followed a second, with bodies | 133,000 to 143,000 | 69,000 to 92,000 |

## Beside Redis and NATS

All sync before each answer. The server has two cores, and a Go client has one.

| Thousands a second | `c1710f9c` | Now | Redis 8.8 | Against Redis | NATS 2.14 |
|---|---|---|---|---|---|
| 1 connection | 0.36, 0.35, 0.35 | 1.79, 1.78, 1.83 | 2.17, 2.20, 2.51 | 73 to 82% | 1.61, 1.53, 1.50 |
| 64 | 20, 18, 18 | 32, 40, 41 | 40, 45, 46 | **81 to 89%** | 2.5, 2.6, 2.4 |
| 512 | 29, 26, 20 | 48, 51, 43 | 46, 57, 51 | **83 to 105%** | 1.9, 1.9, 2.0 |
| Batches of 100 | 124, 121, 121 | 188, 223, 221 | 125, 149, 125 | **1.5 to 1.8 times** | 2.7, 2.9, 2.7 |
| Of 1,000 | 382, 356, 389 | 414, 426, 415 | 187, 181, 170 | 2.2 to 2.4 times | 3.1, 2.8, 2.5 |
| A consumer, with bodies | | 2,112, 1,941, 2,289 | 753, 809, 783 | 2.4 to 2.9 times | 351, 305, 397 |
| 1 connection, with 2.5 ms added to each sync | 0.122, 0.125, 0.123 | 0.298, 0.297, 0.299 | 0.319, 0.320, 0.318 | 93 to 94% | |
| 64, likewise | 3.9, 5.9, 7.0 | 9.8, 9.5, 9.7 | 10.1, 9.7, 10.2 | 95 to 97% | |

**The aims were to match Redis with 64 and 512 connections, and to double it with batches. The bold rows miss them.** Runs took 1.5 s, and those of NATS are from an earlier series.
One connection should get 80% of the disk's appending syncs. It gets 88 to 89% of the slow disk's 332 to 340, but **46 to 54%** of this disk's 3,382 to 3,828.

| Thousands a second, with one change taken out | One sync | Two helpers on two cores | AVX-512 |
|---|---|---|---|
| 1 connection | 1.21, 1.24, 1.30 | | |
| 64 | 28, 32, 34 | 36, 36, 36 | |
| 512 | 45, 57, 52 | 50, 54, 50 | |
| Batches of 100 | 171, 188, 175 | | 215, 202, 206 |
| Of 1,000 | | | 429, 414, 431 |
| 1 and 64 connections, slow disk | 0.16 and 5.1, three times | | |

**Only one sync shows a gain here.** With 512 connections the helpers lose 3 to 15%. This processor [most likely lacks AVX-512](cache-misses.md#two-changes-that-had-shown-no-gain).
Both were kept for what they did on a shared machine that has it, where the API's thread was full. These runs are in turn with Redis 7, and from builds without LTO:

| Thousands a second | Redis | Now | Without the two helpers |
|---|---|---|---|
| 64 connections | 37, 42, 44 | 42, 45, 40 | 35, 42, 41 |
| 512 | 43, 56, 47 | 47, 52, 52 | 35, 39, 36 |
| Batches of 100 | 126, 136 | | 256, 221 |
| Of 1,000 | 190, 162 | | 443, 452 |

## What bounds it

From profiles on two shared cores, with a client on a third.

| Load | Where the time goes | What was done |
|---|---|---|
| One connection | An overwrite's sync is 0.2 ms, and four wake-ups between threads and processes take about as long again | [One sync](one-sync.md). Spinning would hide the wake-ups, at the price of a core, and was not tried |
| Hundreds of connections | The API's thread takes 22 to 26 µs a request, half of it in the kernel, and was full while the other core was mostly idle. Redis takes 17 µs in all. The client takes 20 to 22, and so bounds both | A machine of two or three cores now has two [helpers](gateway-threads.md) |
| Batches | Half of the relay thread's 3 µs a payment was the ChaCha20 of the [set hash](stuffed-slices.md) | AVX-512 took that from about 1.5 µs to under 0.4. A processor without it gains nothing. Members are also hashed three at a time, which was not measured apart |

## Overload

One node on eight cores, with clients that open 16,000 connections at most.

| Offered a second | Accepted | Any OK or `busy` at p99, from its sending | `busy` at p99, from its schedule | Follower at p99 |
|---|---|---|---|---|
| 160,000 | 106,702, 128,486, 111,615 | | | |
| 300,000, two runs | 93,677, 119,699 | 0.78, 0.61 s | 3.9, 2.6 s | 216, 63 ms |

**`busy` misses its second, if that runs from the schedule.** The node gives some 170,000 answers a second, and the rest wait in the client for a connection. In the first run at 300,000, 299 were never sent or never answered.
To accept four fifths of its capacity and refuse six fifths more, a node that is bound by its processors needs a refusal to cost a sixth of an OK. Reading and writing the socket alone cost more than that.
It could pass by accepting less than it can at every load, which would help no client, so that was not built.

**A gateway with one core hardly says `busy` at all.** With `singles --cores 1 --duration 4s` at `8751b974`, on a crowded machine, it took 24,000 to 33,000 a second.
Offered 60,000, it went on taking 26,000 and accepted 99% in the end, after 10 s at p99. Its follower stayed within 0.2 s.
The excess probably waits in the sockets, where no limit of the node sees it. Refusing by that wait has not been tried. The runs on eight cores have not been repeated.
