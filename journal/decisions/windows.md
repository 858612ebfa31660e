# How many requests may be open with one peer

**Status:** current.

- **The problem.** A fixed limit on open requests is too small for a long path and too large for a thin line. On the thin line requests queue until they time out and are sent to another peer. Then both copies come, which fills the line further.
- **The choice.** A window for each peer. It may *owe*, that is have been asked for and not yet have sent, twice as many transactions as it has lately been the first to deliver, and a small floor. *Lately* is a quarter of a second, plus a third of the path's least round trip. The code is `measure/window.rs`.
- **The number.** With 600 ms more on every path, p99 went from 23 s to under 5, by this and the rest of [the second design](second-design.md). Using the smoothed round trip in place of the least gave 231 kB of duplicates, in a test that allows 120.

## What was tried

**Which round trip.** A window grows only if a delivery is still remembered when the next one comes, a round trip later. We first added a third of the *smoothed* round
trip, and argued that a third was too little for a queue to feed on. It was not. In the story of a node whose line carries 80%
of the load, its round trips climbed from 0.1 to 1 s, it came to be owed two seconds of traffic, and those requests stalled.

| *Lately* grows with | Duplicates, where the limit is 120 kB |
|---|---|
| The smoothed round trip | 231 kB |
| The same, with twice the allowance for queues before a request stalls | 192 kB |
| The mean of the smoothed and the least | 150 kB |
| The least (chosen) | within the limit |

BBR sizes its window by the least round trip for the same reason.

**Pulls arrive in one piece.** A pull's answer comes all at once, so the count of recent deliveries jumps by the whole window,
and the window doubles however long the answer took. In `overload.toml` at 32 links, that cost 117 B of duplicates for each
transaction, and 31 s at p99. Counting a pull for less, the longer it took, gave 53 to 57 B, and 24 s. That was the worst figure of the time.
We blamed the floors of 32 windows on one full line, but four fifths of it are slices that were [pulled from a second peer after a timeout](saying-busy.md#what-it-does-not-do).

**Oldest first can chase the edge of expiry.** In the search over seeds, wiped nodes on long paths stood still for 40 s with a backlog of 72,000.
Each pull was for the oldest slice, which had expired by the time that it was answered, so the window never opened. Claims within
a second of expiry at either end are now dropped.

**A least round trip that is never forgotten** had nodes swap upstream peers for one that had once been near. It now lives for 10 s.
