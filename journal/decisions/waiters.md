# Ten thousand payees on one node

**Status:** current.

- **The problem.** A payee wants one payment out of 7,000 a second. It may know the ID, or only its own account.
- **The choice.** One task on the API's thread reads the end of the log every 10 ms, and wakes whoever is listed under an admission's ID or key.
  A client that asks about the past searches the log itself, and leaves a filter of the keys in each part of it, so that later searches can skip that part.
- **The number.** With 10,000 waiting, the slowest of 60,000 answers came 36 ms after its admission, and relay through the node took as long as with none.

## How it was measured

    cargo build --bins && target/debug/tidewire-lab scale /dev/shm waiters --rounds 3

Three `payments-node`s in a line carry 7,000 signed payments a second, of which 1,000 are awaited at the middle one. This is `9f3119a` in the dev
profile, on a machine with a load average of about 60 on 32 cores. Each cell has the range of three rounds, in ms.

| At the middle node | Answered, p99 | At most | From the first node to the last, p50 | p99 | Its own OKs, p99 | Cores |
|---|---|---|---|---|---|---|
| Nobody waits | | | 75 to 83 | 121 to 133 | 20 to 23 | 0.48 to 0.51 |
| 10,000 by ID | 19 to 22 | 36 | 72 to 84 | 119 to 136 | 19 to 22 | 0.53 to 0.56 |
| 10,000 by key | 17 to 21 | 27 | 70 to 90 | 107 to 136 | 18 to 19 | 0.45 to 0.50 |
| 10,000 by ID, all paid at once | **323 to 438** | 446 | | | | |

A release build of `fc9a6f0`, on an idle machine, answered within 19 ms by ID or by key, within 71 ms beside the greedy readers, and within 236 ms with all paid at once. Relay took 88 to 126 ms at p99, and 95 to 129 with nobody waiting.

A waiter takes about 22 kB, most of it for its connection.

**The last row misses the 100 ms.** An answer costs the API's thread 16 to 26 µs, and a profile has no one place to blame. So about 5,000 can be answered
within 100 ms, where the peak admits 700 in that time. With all 10,000 waiting for the same ID, the last heard after 230 to 280 ms. We expected more threads for the API to fix that. But in one round each, the last heard after
342 ms with four and 396 ms with one, so it keeps one. The measuring program reads all 10,000 answers on the same crowded machine, and may be part of the limit.

## Who reads the log

| | Result |
|---|---|
| Each payee is an ordinary follower with a filter (`821dd16`) | With 300, answers took up to 56 ms and 0.2 of a core more. With 10,000, a round of 10 s had not ended after two minutes |
| The relay's thread looks up each admission and wakes its waiter | Not built. It would save 5 ms on average, and put the network's rule and a system call on the one thread that must not be slowed |
| **One watcher on a timer** | Above |

Keys are not stored. An index on disk would change the format and cost every node, though few serve payees, and a rule could then never change its keys.

## Coming back

We first thought of a reconnection as a short search. But a restart brings all 10,000 at once, and two threads cannot read the log 10,000 times as fast as it grows.
So whoever reads a part of the log leaves a sorted list of 32-bit salted hashes of its keys, up to 16 MB in all, which is ten minutes of the peak.

| After a kill, all resume from 10 s back, and each has a payment there | Until the last has it |
|---|---|
| No filters (`fa07638`) | Not after four minutes |
| **Shared filters** | 25 to 37 s, in five runs |

That is still slow, and it is the worst case: each reads the half megabyte that has its payment. One with nothing waiting reads next to nothing.
Heartbeats carry a cursor so that a quiet payee's is never more than 10 s old.

## Readers starved submitters

Waiters have a limit on connections of their own, and readers on the API's thread take turns, so we expected submitters to be safe. Then we put 300 clients beside the 10,000, each
reading or searching the whole log over and over.

| | OKs, p50 | p99 | Waiters, p99 |
|---|---|---|---|
| At first | 37 s | 56 s | 258 ms |
| Streams may have two reads of the disk under way, not 32 (`96510d4`) | 20 to 21 ms | 0.8 to 1.8 s | 77 to 90 ms |
| **And connections are accepted 16 at a time** | 23 to 25 ms | 122 to 263 ms | 87 to 100 ms |

Up to 32 reads came back in each turn of the thread, and each was then written out as JSON. And the thread accepted [one connection a turn](retry-storms.md), so a
submitter that needed another connection queued behind all the readers that were arriving.
