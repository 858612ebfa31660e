# What the API costs

**Status:** current. It adds to [gateway-path](gateway-path.md).

- **The problem.** At the peak the API's thread was about 30% of a calm dial-only node's processor time, and single submissions trailed Redis's.
- **The choice.** The feed's lines are written directly. A plain submission goes round hyper, and at a low load the store's writer sends its answer. What is in the node's memory is looked up without a reader.
- **The number.** At the peak the API's thread takes 35% less than in 0.3.0. The writer now does some of that work, so the two together save about 4% of the node. **Redis is still ahead at 1, 64 and 512 senders, and the aim of twice its rate is missed.**

All of it was measured on three virtual Xeon cores of a machine with two to three times more work than cores, with thin LTO and payments of 400 B. The same run varied by up to half from minute to minute.
So builds ran side by side, or in turns of 0.4 s, unless it says otherwise. The drivers were a client in C and scripts in Python, which are not in the repository.

## Where the time goes

Among 120 nodes at 7,000 tx/s, each gets 58 requests a second, most with one payment, and has a follower. Such a node was imitated by one that dials a gateway. In µs for each of the 7,000, at `d505188a`, in three runs one after another:

| | API | Relay | Writer | All |
|---|---|---|---|---|
| A follower alone | 1.1 | 3.4 | 0.6 | 5.1 |
| The requests alone | 2.9 | 6.6 | 2.0 | 11.7 |
| Both | 4.1 | 6.5 | 2.0 | 12.7 |

**The 58 requests cost more than the flood.** Each woke a thread four times, with cold caches. On the API's thread one took 170 to 350 µs, where it takes about 20 under load. Its system calls were already few: a read, a write, a wake and two polls.
Of that time 22% was going to sleep and waking others, 16% the rest of the kernel, 20% hyper, `http` and the connection's own layers, and 10% the submission itself. No function of ours had over 1.5%.

## Each change's own gain

| Change | Load | Before | After |
|---|---|---|---|
| Lines without a formatter, base64 by SIMD, one clone of each transaction for two (`63c99346`) | Listings from the page cache, in turn; µs for each: lines; with bodies; events | 0.78; 1.25; 0.99 | 0.64; 0.91; 0.64 |
| | The calm node's API, µs | 2.58 | 2.53 |
| Plain submissions (`6a8f5619`), with shared turns for feeds and slow timers on the followers' moments (`9f309067`). These were not measured apart | The same | 2.53 | 2.34 |
| | 512 senders on a disk, against 0.3.0: µs for each; thousands a second | 53.7; 28.8 | 43.7; 30.2 |
| | [17,900 waiting batches](../bugs/closed/T1063-waiting-batches-take-more-memory.md), MB, against earlier runs | 632 to 688 | 391 |
| The writer sends a light submission's answer (`0b75eb73`) | The calm node: the API and the writer, µs | 2.89 and 1.58 | 2.06 and 2.10 |
| | Its API's wake-ups a second | 142 | 82 |
| | One sender on a disk, a second | 900 | 1,300 |
| A recent payment is looked up on the API's thread (`9f309067`, `f88c17b9`) | `GET` from 1 and 64 clients, µs | 155; 58 | 83; 43 |

**The price.** 300 followers that each get a few lines at a time take **10% more,** 32 µs for each look against 29. The likely cause is more layers, and so more misses of the cache, in each poll of a connection. It was not traced.
A request that is not plain takes about 3 µs more on a connection that submits or is in a crowd, since hyper begins anew. And the change led to [H1760](../bugs/closed/H1760-stop-polls-a-timer-of-an-ended-helper.md).

## All routes

Processor time of all threads, in µs for each payment or request. The last column is `4eb1ac29`, which also has that time's changes to the store and the relay. Rows from the listings on are medians of three runs in turn, where a fifth is noise.

| | 0.3.0 | `d505188a` | Then |
|---|---|---|---|
| 1, 64 and 512 senders, on a disk | 650; 70; 64 | 721; 75; 63 | 526; 57; 53 |
| The same in thousands a second. **Redis, with `appendfsync always`: 1.3; 27; 40** | 0.7; 17; 29 | 0.6; 16; 29 | 0.8; 18; 32 |
| Batches of 10 and of 1,000 | 10.6; 5.4 | 12.9; 6.0 | 10.9; 5.2 |
| A stream, each after the last one's answer | 278 | 279 | 297 |
| The API's thread at 300 tx/s, with a follower | 11.6 | 13.5 | 9.6 |
| The same with 30 followers of 7,000 tx/s, and no requests | 12.0 | 11.8 | 8.8 |
| A listing as lines; with bodies; portable | 1.17; 2.02; 1.10 | 1.10; 2.37; 1.08 | 0.96; 1.26; 0.80 |
| Binary with bodies; one in 100; events; pages | 1.04; 0.61; 1.10; 1.65 | 1.14; 0.52; 1.19; 1.71 | 0.92; 0.47; 0.84; 1.45 |
| A stream of 200,000 | 5.3 | 4.8 | 4.8 |
| `GET` of an older payment, from 1 and 64 clients | 160; 75 | 162; 75 | 193; 72 |
| Lookups of 1 and of 1,000 older ones | 74; 4.6 | 75; 4.9 | 80; 4.9 |
| A digest of the pool | 0.22 | 0.21 | 0.29 |
| The status; the metrics; `/healthz`; `/readyz` | 72; 208; 22; 81 | 66; 181; 22; 73 | 72; 173; 21; 88 |

[The 27% that a stream of single payments had seemed to lose](cost-of-the-fixes.md#the-api) since 0.3.0 did not show in short turns, nor did the 12% of a full stream. Of the 39% of lines with bodies, 17% showed in one series and none in another.

## What lost

| Try | Result |
|---|---|
| Older payments from the system's cache too, by reads that never wait (`9f309067`) | `GET` took 61 µs for 129, and 32 for 48 from 64 clients. But three cases that make `pread` fail or hang no longer saw the fault. Removed in `f88c17b9` |
| Room for a step's list from the start (`4eb1ac29`) | No gain beside the relay's thread. Removed in `ecc206e7` |
| Giving hyper up between all requests | `/healthz` took 16 µs for 13. Readers now keep it, unless they are in a crowd |
| The harness follows in binary frames | Reasoned only. It would no longer check lines under faults, and would have each node take checkpoints |

**Wrong guesses.** That going round hyper would save a quarter of a cold request: it saved about a tenth. That formatting was most of a live follower's cost: the kernel and cold memory are, and one follower gains only 12%.

## What stands in the way

With 64 senders, 51% of the API's time is in the kernel, which alone is about all that Redis takes. The rest is flat: the hash has 2.3%, and no line of ours has 1%. The relay's thread and the writer add 40% to the API's time, where Redis has one thread.
A lone sender still wakes three threads in turn, and its sync has four writes and six calls of `statx`. So twice Redis's rate takes more cores, or batches, or a stream.

## The harness

This is apart from the node's gain. The Rust client reads a usual line without its JSON parser, and the checker keeps an entry's parents beside it. It checks the same.
In a heal of 16 nodes of 0.3.0, the harness took 14.2 and 13.5 core-seconds, for 15.8 and 18.3. Following and checking fell from about 26% of it to 15%. What is left is mostly the wires' copies, and sending each child alone. It was not run with 80 nodes.
