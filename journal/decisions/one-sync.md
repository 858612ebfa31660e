# An OK takes one sync, and a receipt one round trip

**Status:** current. It replaces the waits in [relayed](relayed.md).

- **The problem.** A trial as a user got 140 OKs a second on one connection, where Redis, also syncing, gave 340. Each took two syncs and a rest of 2 ms. `until=relayed` took 200 ms on idle loopback.
- **The choice.** A busy writer syncs a stretch of secret filler ahead of its records, and within that an OK takes one sync. The rest is gone for a lone client. A batch whose clients wait for its receipt leaves at once, behind a message that asks for the receipt at once.
- **The number.** One connection gets 1,630 to 1,790 OKs a second, against 330 to 350 from `c1710f9c`. `until=relayed` takes 4.5 ms more than an OK. [All figures, and each change's own gain](edge-measured.md).

## What the second sync was for

After a crash, a gap in the log is either a torn write or damage. Behind a torn write nothing was confirmed, and a record there may be the child of one that never arrived, so it must go. Behind damage all may have been confirmed, so it must stay, and the loss must be reported.

**With one sync at the end of a file, no start can tell them apart.** A write of which one sector never arrived, and a confirmed write of which that sector was later zeroed, leave the same bytes in every file. So do a write that never arrived and a confirmed one that was cut off. The watermark's sync, after that of the records, made the two differ.

| Option | |
|---|---|
| Both syncs at once, with the watermark ahead | Reasoned only. Every torn write would be reported as damage |
| A mark in each write for how much was synced before it | Reasoned only. It never covers the last write |
| Sync the watermark later, and take zeros for a torn write | Built in `5267e816`, and removed in `15f07531`. One zeroed sector took every intact, confirmed record behind it: 90 of 100 in its own test, where two syncs lose one or two |
| The same, but keep every intact record beyond a gap | Tried by taking the cut out of the start. The test of losses of power fails at once, since a plain crash leaves a gap in the log. Damage to the last record would still go unreported |
| A ring in a second file, replayed at a start | Reasoned only. A confirmed payment would for a while lie outside its segment, which `verify`, `import` and every copy would have to know |
| **Make "never written" look unlike anything else** | Below |

## Prepared space

The missing principle was that zeros had two meanings. So the writer first syncs up to 1 MiB of filler, and a watermark that says where it ends. A sector that never arrives then still has filler. Zeros, noise and a short file are damage, as before the watermark.
Overwriting also spares the file system a write of the file's size: this disk gave 4,200 to 5,400 such syncs a second, 3,000 to 3,800 that append, and 1,700 to 2,000 pairs with the watermark's.

| Cost or limit | |
|---|---|
| Prepared bytes are written twice | So it begins only after 16 syncs in a row that were each asked for within 5 ms of the last, and that carry 128 KiB at most on average. Other OKs take two syncs |
| The file is up to 1 MiB longer than the pool's size says | None is prepared beyond four fifths of `--max-pool-size`. It is cut off after 250 ms without a client |
| A record that begins in the last bytes of a sector can match the filler there by chance | About one in 130,000 does, and takes two syncs. What remains is damage that turns just those bytes into the secret filler, and spares the rest of their sector. At first so short a match counted as damage. I took that for harmless, but it [kept a node unready](../bugs/closed/T150-torn-write-passes-for-a-lost-parent.md) |
| A disk that undoes a *completed* sync as power fails brings the filler back | That passes for a torn write, so the rest of the stretch goes too, unreported. Two syncs caught it if the disk kept the later write, the watermark's, while it lost the earlier. No OK is safe on such a disk |

No existing test was changed. `tests/store/prepared.rs` cuts the power after every write and during the start that follows, fails each sync, and damages confirmed records in every sector and header byte.
Of six planted defects it caught five, and a further test catches the sixth, a write across the stretch's end.

The older tests seldom sync often enough to prepare anything, so they were also run with preparing forced on from the first sync. Six of 198 failed. Five found filler that `tidy` had left.
The other found a bug: a start on a full disk cut the filler off though it could not move the watermark, and the next start reported damage. Both are mended, and all pass either way.

## The rest after a sync

| Rule | Result |
|---|---|
| 2 ms after each (`c1710f9c`) | At 7,000 singles a second: 86 to 97 µs each, and an OK in 3.4 ms |
| Shared syncs begin 0.5 ms apart | 103 to 112 µs, and 1.2 ms. Release builds on a quiet machine, in turn with the first row |
| 1 ms, if they carried under 32 kB | As much CPU as `c1710f9c`, but 64 connections were held to 45,000 a second |
| **1 ms, if under 6 kB** | 46,000 to 57,000 there, and 1.5 ms at 7,000 |

## The receipt

Four waits added up: the batch's 40 ms, the peer's 200 ms for its ack, each end's nap, and a tick at which the driver went through the last 9 s of submissions. They were removed together.
`AckNow` is sent only while a client waits, so other traffic costs what it did. Acking every push at once would have cost every origin five times the acks.

| Three nodes on loopback, p50 | OK | `until=relayed` |
|---|---|---|
| Idle, one after another | 0.3 ms | 5.0 ms, since urgent batches are 4 ms apart |
| Beside 7,000 tx/s | 1.5 ms | 3.8 ms |

`tidewire submit` of 300,000 lines did 100,000 and 126,000 a second, and 64,000 and 112,000 with `--until-relayed`. Before it read and printed in blocks, one run did 74,000 and 68,000. It sends one batch at a time, so over a long round trip it is slower.
