# The repair: who decodes, who lists, and what comes first

## One record of downloads, but a fresh salt for every trade

A duplicate body costs as much as 200 announcements, so the flood and the repair must know of each other's downloads. But
they name transactions differently: the flood by the node's standing salt, a trade by a fresh one, which is what mends a
collision. Three ways to square that were reasoned through, and only the last was built:

| | Why not |
|---|---|
| Trade under the standing salt | A collision would be permanent, and proving one needs more machinery than it saves |
| The asker decodes, as in Erlay, and requests by the fresh name | It cannot tell whether the flood is already bringing that transaction |
| **The other end decodes, and offers by the standing name** | The offer goes through the same record as any announcement, in the same number of round trips |

## Who lists

When much of a stretch differs, a list is cheaper than a sketch. I built it both ways.

**The asker lists** (up to `35d5e48`). It is the trivial sketch, so it seemed the simpler: the other end subtracts and
offers exactly the difference. It was the wrong way round. The list was wasted whenever a busy peer refused the trade, it
cost a round trip of its own, and it landed on the listeners, which answer far more trades than they start.

**The other end lists** (`600fd93`). It offers all that it has, and the asker picks. The offer's tags carry the standing
short ID in their low bits and the trade's fresh hash above, so they serve both the record and the mending of collisions.
Two messages and one piece of state went away.

Simulated at 7,000 tx/s, in B per transaction:

| | The asker lists | The other end lists |
|---|---|---|
| `no-upstream.toml`, 120 nodes: listeners / dial-only | 21.6 / 6.0 | 18.4 / 8.4 |
| The same, at the worst node | 72.7 | 39.4 |
| The same, p99 to the last node | 7.95 s | 7.91 s |
| `partition-even-capped.toml`: sketches and offers | 5.27 + 0.63 (100 nodes) | 0.33 + 1.86 (50 nodes) |

The runs are not strictly alike: the first column had the bug below, and the second a shorter load.

## Depth first

Leads were first followed in order of their start, so as to go oldest first. But a wide stretch starts before its parts.
With a hundred peers each sending a new wide lead every second, and three surveys allowed at once, the narrow leads never
had a turn. In the simulator one node lacked a transaction for 56 s, and another never healed. No story test had caught
it, since they have a handful of peers. Ordering by the *end* of the stretch is oldest first and depth first at once
(`35d5e48`).

## Only the one with fewer need hurry

After an even split the counts match and the sets are disjoint, so a count proves nothing. I had planned to promote a
peer's other leads once one of them paid. It was not needed: in each second of the backlog one side has a few more, so the
other side is sure to gain, and once it has, the first side is. The larger side follows a second or two behind.

## No separate streaming

A node that has none of a stretch could be sent it without a list. That would save 3 B in 400 and one round trip, which
pipelining hides, at the price of a second path around the record of downloads. Not built.
