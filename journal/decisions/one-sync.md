# One sync for an OK was tried, and a receipt takes one round trip

**Status:** current. It replaces the waits in [relayed](relayed.md).

- **The problem.** A trial as a user got 140 OKs a second on one connection, where Redis, also syncing, gave 340. Each took two syncs and a rest of 2 ms. `until=relayed` took 200 ms on idle loopback.
- **The choice.** An OK still takes two syncs, since the design with one [could destroy confirmed payments](#why-it-was-taken-out). The rest is gone for a lone client. A batch whose clients wait for its receipt leaves at once, behind a message that asks for the receipt at once.
- **The number.** With one sync of 2.7 ms, one connection got 91% of the disk's. With two it can get half at most. `until=relayed` takes 2 to 5 ms more than an OK.

## What the second sync was for

It told a torn write from damage. With one sync, that cannot be known of the last write in every case, so this gives something up.

| Option | |
|---|---|
| Both syncs at once, with the watermark ahead | Reasoned only. Every torn write would be reported as damage |
| A mark in each write for how much was synced before it | Reasoned only. It changes the format, and never covers the last write |
| **Sync the watermark later, and look at the gap** | A write that never arrived leaves zeros up to the end of a sector, or a short file. Anything else is damage, and the records behind it are kept |

What is given up: if power fails within 0.1 s of an OK, *and* the disk then zeroes or cuts off that synced part, the log is cut there without a report. A kill changes nothing, since the watermark has been written.
A file system that shows stale bytes after a loss of power now gets a report of damage where there was a torn write. Every test of losses of power passes unchanged. Two others had to change: one took a flipped bit for a torn write, and one expected the watermark's failed sync to fail the OK.

## Why it was taken out

That design is `5267e816`, with `8cf07eb0`. It gave up more than a report. A start cuts the log at a torn write, so one zeroed sector took every intact, confirmed record behind it: 90 of 100 in its own test, where two syncs lose one or two.
A sector that goes bad just as power fails is no rare pair of faults. So the second sync is back, and both changed tests are as they were.

**Left to try:** one sync, with a start that keeps every intact record beyond a torn gap and checks their parents, as it does after damage. Only the report would then be lost.

**All figures below were taken with one sync.** On a real disk, those for single submissions are now lower.

## The rest after a sync

| Rule | Result |
|---|---|
| 2 ms after each (`c1710f9c`) | At 7,000 singles a second: 86 to 97 µs each, and an OK in 3.4 ms |
| Shared syncs begin 0.5 ms apart | 103 to 112 µs, and 1.2 ms. Release builds on a quiet machine, in turn with the first row |
| 1 ms, if they carried under 32 kB | As much CPU as `c1710f9c`, but 64 connections were held to 45,000 a second |
| **1 ms, if under 6 kB** | 46,000 to 57,000 there, and 1.5 ms at 7,000 |

## Beside Redis and NATS

400 B each, all syncing before each answer, two cores for the server and one for the client. Tidewire is a development build, on a shared machine whose disk gave 4,900 to 8,100 syncs a second.

| A second | Tidewire | Redis | NATS 2.14 |
|---|---|---|---|
| 1 connection | 2,800 | 4,200 | 3,500 |
| 64, three runs | 46,000, 50,000, 57,000 | 52,000, 63,000, 71,000 | 4,700 (once) |
| 512, three runs | 64,000, 79,000, 89,000 | 89,000, 111,000, 108,000 | 5,700 (once) |
| Batches of 100 | 305,000 | 239,000 | 5,700 |
| Of 1,000 | 478,000 | 305,000 | 5,200 |

**The aims were to match Redis with 64 and 512 connections, and to double it with batches. Both are missed.** One earlier run with 512 was level, at 88,000 against 84,000.
The roofline for one connection is the disk's rate. Three wake-ups between threads add about 0.15 ms, so on this disk it gets 39 to 55%. With 2.5 ms added to each sync it got 334, 325 and 332 of 369, 359 and 367.
With batches, half of the relay's thread goes to the set hash of [stuffed slices](stuffed-slices.md), which every slice is beyond 128,000 a second.

## The receipt

Four waits added up: the batch's 40 ms, the peer's 200 ms for its ack, each end's nap, and a tick at which the driver went through the last 9 s of submissions. They were removed together.
`AckNow` is sent only while a client waits, so other traffic costs what it did. Acking every push at once would have cost every origin five times the acks.

| Three nodes on loopback, p50 | OK | `until=relayed` |
|---|---|---|
| Idle, one after another | 0.3 ms | 5.0 ms, since urgent batches are 4 ms apart |
| Beside 7,000 tx/s | 1.5 ms | 3.8 ms |

`tidewire submit` of 300,000 lines did 100,000 and 126,000 a second, and 64,000 and 112,000 with `--until-relayed`. Before it read and printed in blocks, one run did 74,000 and 68,000. It sends one batch at a time, so over a long round trip it is slower.
