# What follows a sketch that does not decode

**Status:** current.

- **The problem.** A sketch that is too small says nothing, not even by how much. Extending it or splitting the set saves bytes, but takes an unknown number of round trips, and the responder must remember the session.
- **The choice.** The asker sends a *filter*: all that it has in the slice, at about 25 bits each. That cannot fail, and the responder keeps nothing.
- **The number.** It ends in two round trips and 1.4 kB. With 16 missing on each side, doubling takes 3.9 round trips and bisecting 5.6.
- **It is not the cheapest.** One more sketch, of the largest size, does that case in two round trips and 0.3 kB. In a whole network that shows only with the flood switched off.

Nothing ever falls back to announcing by full ID, as Erlay does. A slice bounds the worst case: a filter of 450 costs less than four bodies.

## The options

The first design extended, then split, and then listed, in up to four rounds, during which both ends had to keep the sets that they had begun with (`d40050c`). [The second](second-design.md) has a responder with no state,
which a peer cannot tie up, and a new salt for each pull, so that no sketch can be extended. These were measured afterwards, [as for the schemes](reconcilers.md#the-contenders).

    git checkout ad3c13a && cargo run --release -p tidewire-protocol --example reconcilers -- failures

| Missing on each side, of 450 | 4: B | Round trips | µs | 16: B | Round trips | µs | 100: B | Round trips | µs |
|---|---|---|---|---|---|---|---|---|---|
| **A filter** | 1,437 | 1.99 | 14 | 1,436 | 1.97 | 14 | 1,432 | 1.77 | 14 |
| Double the sketch until it decodes | 58 | 1.99 | 16 | 205 | 3.90 | 58 | 1,317 | 5.61 | 971 |
| Bisect the set until each part does | 77 | 2.85 | 25 | 283 | 5.59 | 70 | 1,494 | 7.36 | 262 |
| Extend to 64 syndromes, and then a filter | 272 | 1.99 | 32 | 296 | 1.97 | 59 | 1,614 | 2.54 | 37 |

Doubling also lets a peer choose how much quadratic decoding it causes. The last row needs no state if the 64 are sent afresh, for 20 B more.

## In a whole network

So that last option was tried in the real protocol, and so was never sending a sketch. Each is one more line in `Claim::capacity` at `498d0f5`, and neither was committed.
These are 24 simulated nodes with 8 links at 7,000 tx/s, on seeds 1 and 2. The cells are the bytes of sketches and filters for each transaction, and in brackets all overhead.

| `tidewire-lab sim … --nodes 24 --outbound 8` | Sketches that fail | **A sketch, then a filter** | A second sketch between | Filters alone |
|---|---|---|---|---|
| `peak.toml --warm-up 5s --duration 15s` | 0 of 28 | 0.00, 0.00 (4.85, 4.75) | The same | 0.02, 0.00 (4.87, 4.75) |
| `churn.toml --rate 7000 --duration 40s` | 2.3%, 1.2% | 0.93, 1.04 (7.7, 8.6) | 0.90, 0.96 (7.9, 8.6) | 2.16, 3.54 (9.2, 11.4) |
| `partition-even.toml --duration 40s`, cut for 15 s | 4.7%, 7.2% | 0.96, 1.31 (7.3, 8.1) | 0.94, 1.23 (7.3, 8.7) | 1.20, 1.44 (7.1, 9.1) |
| `no-upstream.toml --warm-up 5s --duration 15s` | 27%, 27% | 17.3, 16.8 (22.3, 22.0) | 14.6, 14.6 (19.4, 19.8) | 24.1, 23.3 (29.2, 28.7) |

At this size the last two scenarios miss some of their limits, whichever rule is used. Delivery at p99 differed by under 0.1 s in every row. While the flood works, the second sketch saves under 0.1 B, which is lost in the noise, so the simpler rule stands.
Without a flood it saves a tenth of the overhead. It needs no change to the wire.

## The exception

A filter of [a stuffed slice](stuffed-slices.md) is 1.8 MB in 128 pages. There a failed sketch is followed by the longest one, of 256 parts, and only then by filters.
