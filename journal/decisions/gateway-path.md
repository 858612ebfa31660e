# What a submission costs a gateway

**Status:** current. It adds to [gateway-threads](gateway-threads.md).

- **The problem.** Plain requests trailed Redis's, and the [pledge](pledge.md) had been added to each OK. The protocol took a batch one member at a time.
- **The choice.** A batch is one input, answered by runs. OKs are written without serde, and one refusal serves a whole batch. The pledge is written once for each sync, and the relay's thread is woken once for the requests that are in hand.
- **The number.** A payment in a batch takes 2.7 µs, against 3.2 in 0.2.1. 512 plain senders get 43,000 to 60,000 OKs a second, against 21,000 to 30,000. **Redis is still ahead at 1, 64 and 512.**

All of it was measured on a machine with several times more work than cores. The node had two cores and no peer, the client had three, and builds ran in turn. Payments have 400 B.

## Each change's own gain

Development builds, pools in memory, three runs each. A thread's time is its own, so two changes could share a run.

| Change | Load | µs for each payment, before | After |
|---|---|---|---|
| A batch as one input | Batches of 1,000, 200,000 a second; the relay's thread | 2.10, 1.98, 2.03 | 1.34, 1.30, 1.24 |
| OKs without serde | The same; the API's thread | 1.04, 1.02, 1.02 | 0.87, 0.85, 0.86 |
| The pledge once for each sync | 64 senders; the writer | 2.73, 2.73, 3.42 | 2.61, 3.19, 3.37 |
| One wake for the requests in hand | 512 senders; the relay's thread and the writer | 5.80, 5.43, 5.73 | 4.16, 3.65, 4.02 |

The first two are what an earlier trial had predicted, 0.7 and 0.23. The trial also judged the clock and the limits once for 256 members. That was left out, so that there is one path to an admission.

**The pledge's change gains nothing that could be seen in memory.** It stays for its counts. Each turn of the relay's thread had its own two writes, which came to 16 writes for each sync, and now there are four.
Where the pool is on another volume, each pair of those had a sync of its own. That case was not timed.

| System calls for each request, 64 senders, under `strace` | All | `pwrite` | `futex` | Waking by `write` | `epoll_wait` |
|---|---|---|---|---|---|
| Before | 6.8 | 1.86 | 0.45 | 0.62 | 0.85 |
| After | 3.0 | 0.22 | 0.12 | 0.06 | 0.17 |

## Beside 0.2.1 and Redis

Release builds with thin LTO, on the disk, four runs of 2 s each. Redis appends to a stream, and syncs before each answer.

| Senders | Redis: thousands a second | 0.2.1 | Now | µs for each: Redis; 0.2.1; now |
|---|---|---|---|---|
| 1 | 3.8, 3.8, 4.1, 4.4 | 2.6, 2.9, 3.5, 3.5 | 2.3, 2.7, 3.0, 3.5 | 77-87; 134-163; 141-187 |
| 64 | 48, 45, 45, 52 | 34, 33, 31, 34 | 37, 31, 31, 35 | 13-14; 24-29; 23-27 |
| 512 | 69, 65, 63, 64 | 26, 21, 25, 30 | 60, 43, 58, 59 | 12-13; 35-43; 27-29 |

A lone sender is about a tenth slower than with 0.2.1 in three runs of four. The pledge's two writes are all that it has gained since.

**A trap.** At first, 64 senders got 10,000 a second, against 13,000 from 0.2.1, in every run. But Redis got 8,000 to 11,000, and one sync took just 4 ms, which is the scheduler's tick.
Other programs filled the same cores, and the disk's completion seemed to wait until something was rescheduled, so the program that slept *most* often won. With a sleep in place of the sync, the two builds were level.
The table was made beside a process on each core that does nothing but wake every 100 µs, which brought a sync down to 0.2 ms.

## The roofline of each stage

In µs for each payment, release builds, pools in memory. The floors are estimates, but for Redis's.

| Stage | In a batch: 0.2.1 | Now | Floor | Alone, 512 senders: now | Floor |
|---|---|---|---|---|---|
| The API: sockets, HTTP, hash, answer | 0.94 | 0.78 | 0.35: the hash, and one copy from the socket | 19 | 11, which is all that Redis takes |
| The relay's thread: index, log, first hop | 1.43 | 0.98 | 0.2: one copy, and two misses of the cache | 2.6 | The same as in a batch |
| The writer, with the pledge | 0.32 | 0.46 | 0.2: a checksum and a copy | 1.1 | The same |
| Hashing the sets | 0.48 | 0.47 | Not looked into | | |

So five sixths of a plain request is spent on the API's threads, two fifths of that in the kernel. No function of ours has 2% of it, and Redis cannot be reached without a parser of our own. A client that needs the rate has [streams](streams-of-submissions.md).
A lone sender wakes three threads in turn where Redis has one, and each sync has six calls of `statx` that look for a pool that has been moved. Those were kept.

## `busy` before parsing

A node with an uplink of 8 MB/s was offered 100,000 a second, and refused about four fifths. Release builds, three runs, in µs for each that was offered:

| | The API | The relay's thread |
|---|---|---|
| 0.2.1 | 1.51, 1.53, 1.52 | 1.29, 1.34, 1.27 |
| One refusal for a whole batch, and a batch as one input | 0.97, 0.95, 0.97 | 0.87, 0.79, 0.88 |
| And `busy` before parsing, for 20 ms after a customer was refused for overload (`fbd0125d`) | 0.63, 0.62, 0.61 | 0.59, 0.59, 0.61 |

A refusal had cost the API more than an OK, which I had not expected: each had its own words, formatted and escaped anew.

The last row was removed in `40090f89`. Without an ID the node cannot tell a repeat, so through any overload most repeats would lose their OK, and a failover sends just those. At this load it saves 6% of a core.
A narrower rule did land, in `e2d9281f`: a customer's batches go unread only while very many of its payments a second are being refused.
Such a rule would be worth more where signatures are checked before the refusal. There the node could look the IDs up first, which was not built.
