# One cover for each peer

**Status:** current.

## The problem

Readiness had 5,100 lines without its tests, and healthy nodes refused up to 16% of 404s in ordinary life. [Two attempts](catching-up-sooner.md) to remove single machines had gained 170 lines.

The refusals were put down to [lasting debts](../bugs/open/T33-unproven-for-a-lifetime.md). For 404s that was a wrong guess. In a run of 30 real nodes, nearly all came in the 80 s after a heal, in which every node refused everything.
A node that fell behind began a full catch-up. So did all the others, none could vouch, and each had to cover all its peers several times.

## The design

| Before | Now |
|---|---|
| Two sets of open ranges, rechecks, newcomers, a last look, a final look, offers of gains, and comparisons "anew" | One cover for each peer, which proves a time. The time that is wanted is worked out at each tick |
| Doubt, unfed and caveat each had a rule for being taken back | One word. A milder one counts once its sender has been covered |
| Falling behind was a lapse | The peer is *ahead*. That stops digests and `/readyz`, and a 404 takes that peer's own "no" |
| Debts with counts, debts that were met, and unheard peers | One list of ranges. A count is a kind of range |
| Four lists of what departed peers had said | One |
| A 404 was refused in the hull of all debts | Only in their own slices |

## Questions

- **A node whose outbound peers are all behind asks them.** That had [failed before](every-difference.md#leaving-linked-peers-to-the-question): a peer that the question reached first by another way was neutral, and its doubt was lost. Now an asker with more fuel than the first gets the whole reply. Fuel falls along every wait, so none is circular.
- **A peer that holds more only has to speak for its own pool.** When it also had to be sure, one listener's doubt went round all nodes in a heal.

Three listeners that are fetching a backlog refused all 404s for other stamps, and now refuse at most 1% (`stories/behind.rs`).

## What had to come back

Each of these was left out of the first version, and a story then got a wrong answer or a status without `partial`.

- A wait of up to 6 s after a return, while payments from before it keep arriving. That is all that is left of the last look.
- An unmet count stands for all later stamps of its debt, since the peer had not yet shown those.
- A peer that is catching up, and has just delivered an old stamp, may hide a backlog for 8 s.
- A full node is unsure for 10 s after any peer has left.

## What lost

- **Six prompt outbound peers outweigh the slow ones** (`47106c42`). Beside four starved listeners of twenty, refused 404s fell from 91% to under 1%.
  But the holder of a backlog on a thin line is slow too, and [its payments were denied](../bugs/closed/W261-slow-holder-among-prompt-peers.md). No story with a slow holder had enough nodes to show that.
