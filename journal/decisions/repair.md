# Which end decodes, and which end lists

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. Now the asker sends a sketch or a filter, and [the other end answers with bodies](failed-decodes.md).

- **The problem.** A duplicate body costs as much as 200 announcements, so the repair must not fetch what the flood is already bringing. But the two
  name transactions under different salts, so the repair cannot tell which those are.
- **The choice.** The responder decodes the sketch, and announces the difference under the flood's names. If much differs, it lists all that it has, and the asker picks.
- **The number.** Having the responder list, and not the asker, took the worst node from 72.7 B for each transaction to 39.4.
- **The lesson.** A list that a busy peer may refuse is wasted. The second design has the asker list after all: the answer is now the bodies themselves, so it takes one round trip.

## Who decodes

Only the last was built.

| | |
|---|---|
| Sketch under the flood's salt | A collision would be permanent |
| The asker decodes, as in Erlay, and requests by the fresh names | It cannot tell whether the flood is bringing that transaction |
| **The responder decodes, and announces by the flood's names** | One table of requests serves both, in as many round trips |

## Who lists

I expected the asker's list (up to `35d5e48`) to be simpler, as the trivial sketch. But it was wasted whenever a busy peer refused, it cost a round trip of its own, and it
landed on the listeners, which answer far more than they ask. With the responder's (`600fd93`), two messages and one piece of state went away.

| Simulated at 7,000 tx/s, in B for each transaction | The asker lists | The responder lists |
|---|---|---|
| `no-upstream.toml`, 120 nodes: listeners / dial-only | 21.6 / 6.0 | 18.4 / 8.4 |
| The same, at the worst node | 72.7 | 39.4 |
| The same, p99 to the last node | 7.95 s | 7.91 s |
| `partition-even-capped.toml`: sketches and lists | 5.27 + 0.63 (100 nodes) | 0.33 + 1.86 (50 nodes) |

The runs are not strictly alike: the first column had the bug below, and the second a shorter load.

## Also learned

- **Order differing ranges by their end.** By their start, a wide range always went before its own parts. With a hundred peers the narrow ones never had a turn: one node
  lacked a transaction for 56 s, and another never healed. By the end is oldest first and depth first at once (`35d5e48`).
- **Equal counts did not stall an even split,** as I had feared. In each second one side has a few more, so the other is sure to gain, and then the first is.
- **Sending an empty range unlisted** would save 3 B in 400 and a round trip, for a second path around the table of requests. It was not built then. An empty filter now does just that.
