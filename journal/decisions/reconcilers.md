# PinSketch, rateless IBLTs or ranges

**Status:** current.

- **The problem.** Once two nodes know that a slice of about 450 transactions differs, one must learn what it lacks. That may be one transaction or all of them.
- **The choice.** Ranges of time to find the slice. Inside it, a PinSketch if the difference looks small, and otherwise a *filter*: a compressed list of all that the asker has.
- **The number.** With 16 lacking that takes 140 B, one round trip and 24 µs. A rateless IBLT takes 251 B and 72 µs, and ranges 1,081 B and two round trips.
- **Where it loses.** If each side lacks a few, a rateless IBLT takes a third to a tenth of our bytes, though more round trips.

The node has used PinSketch from the start, and this comparison was made afterwards.

## The contenders

Each was written from its published description, and made as small as it can be. All name a transaction by the same salted 32 bits.

- **Tidewire:** [the estimate](estimating.md) and [the fallback](failed-decodes.md) of `repair/claim.rs`, with our own sketch crate.
- **Rateless IBLT** (Yang, Gilad and Alizadeh, 2024). A symbol is 7 B: an element and a 24-bit checksum, with no count. It needed 1.39 symbols for each of 400 differences and 1.35 for 4,000, as the paper says.
  The first batch is sized from the two counts, and each further round trip doubles it. *At best* is a stream that stops at exactly the right symbol, which no real link can do.
- **Ranges** (Meyer, 2023). Sixteen parts at each step and a list from 32 down, as in Negentropy, but with 4 B fingerprints, bounds that cost nothing, and sorting for free.

Bytes are the mean of 1,000 trials, in both directions, without bodies and message headers. Round trips (RT) run until the bodies have come. Time is the median for both ends together, on a busy Xeon.

    git checkout ad3c13a && cargo run --release -p tidewire-protocol --example reconcilers -- schemes

| Of 450, the asker lacks; and has that the peer lacks | **Tidewire:** B | RT | µs | **Rateless:** B | at best | RT | µs | **Ranges:** B | RT | µs | **Filter alone:** B |
|---|---|---|---|---|---|---|---|---|---|---|---|
| *Misses:* 1 | **31** | 1 | 6 | 49 | 7 | 1 | 38 | 163 | 2 | 6 | 1,413 |
| 4 | **55** | 1 | 10 | 89 | 50 | 1.06 | 50 | 425 | 2 | 5 | 1,404 |
| 16 | **140** | 1 | 24 | 251 | 187 | 1.19 | 72 | 1,081 | 2 | 9 | 1,368 |
| 50 | **365** | 1 | 91 | 680 | 529 | 1.20 | 96 | 1,644 | 2 | 9 | 1,266 |
| 100 | **1,116** | 1 | 10 | 1,255 | 1,019 | 1.15 | 111 | 1,768 | 2 | 10 | 1,116 |
| 400 | **179** | 1 | 4 | 4,289 | 3,902 | 1.01 | 151 | 1,690 | 2 | 7 | 179 |
| *On both sides:* 1, 1 | **22** | 1 | 6 | 45 | 22 | 1.06 | 36 | 256 | 2 | 5 | 1,416 |
| 4, 4 | 1,437 | 1.99 | 14 | **138** | 98 | 2.62 | 68 | 703 | 2 | 6 | 1,416 |
| 16, 16 | 1,436 | 1.98 | 14 | **522** | 352 | 4.55 | 117 | 1,479 | 2 | 9 | 1,416 |
| 100, 100 | 1,432 | 1.77 | 14 | 2,688 | 1,987 | 7 | 202 | 1,945 | 2 | 10 | **1,416** |
| *Heals:* all 450 | **1** | 1 | 1 | 4,800 | 4,379 | 1.01 | 156 | **1** | 1 | 2 | 1 |
| An even split: 225, 225 | **738** | 1.01 | 5 | 5,376 | 4,388 | 8 | 183 | 986 | 2 | 4 | 738 |
| The larger side: 45, 405 | 1,281 | 1 | 6 | 7,644 | 4,382 | 2 | 168 | **302** | 2 | 3 | 1,281 |

A first try fails wherever RT is above 1 for the sketches: for Tidewire never with misses on one side, and 77 to 99% of the time with more than two on each. No scheme missed a transaction in these 13,000 trials.
Ranges cut four ways, down to lists of 4, took two fifths to a half fewer bytes for up to 16 misses, in 3 to 3.4 round trips.

In [a slice stuffed with a million](stuffed-slices.md), over five trials, with times that varied up to twofold between runs:

| The asker lacks; and has extra | **Tidewire:** kB | RT | ms | **Rateless:** kB | RT | ms | **Ranges:** kB | RT | ms |
|---|---|---|---|---|---|---|---|---|---|
| 12 | 1.0 | 1 | 96 | **0.17** | 1 | 198 | 2.9 | 3 | 14 |
| 4,000 | **33** | 1 | 104 | 42 | 1 | 420 | 417 | 3 | 36 |
| 500, 500 | 67 | 2 | 79 | **11** | 9 | 495 | 137 | 3 | 24 |

A filter alone takes 1,756 kB and 128 round trips there. Among a million, 32-bit elements collide: about one in 5,000 of those lacking is hidden from a filter, until the next salt.

## What follows

- **No one scheme wins, and the filter matters more than the sketch.** Most of what the repair moves is in heals, where the sets share little, and there a list beats every code.
- **PinSketch's quadratic decoding does not matter here.** Beyond about 50 differences in 450 we send a filter. Its set-up is [vectorised](pinsketch.md), and our rateless code is not, so read that column of times as an upper bound.
- **A rateless IBLT's strength is that it needs no estimate.** But a sender that waits for "stop" overshoots by a round trip's worth, so it needs batches, and those need an estimate too.
  Its gain on two-sided differences can be had from [a second PinSketch](failed-decodes.md), in fewer round trips.
- **Ranges take the least CPU and never fail,** for a second round trip. For a stuffed slice they would be three to seven times cheaper in CPU than what we do, if the store kept it in order of hash.
- **The sketch saves bytes only under faults.** With filters alone, a simulated healthy network pays at most 0.02 B more for each transaction, one under churn 1.5 to 2.8 B, and one with no flood 7 B.
  [The runs are here](failed-decodes.md#in-a-whole-network).
