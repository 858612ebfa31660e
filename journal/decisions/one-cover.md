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
- **Six prompt outbound peers outweigh the slow ones,** if they are the majority. A slow peer's "no" is still needed where it has shown more, for stamps over 10 s old. The cost: a payment that only such a peer holds, and has not shown, is denied after 2.5 s where it was after 30 s.

| Refused 404s, in `stories/behind.rs` | Before | Now |
|---|---|---|
| Four listeners of twenty read 1.5, 3 or 5 s late | 91%, 99%, 95% | At most 1% |
| Three listeners fetch a backlog, and are asked about other stamps | 100% | At most 1% |

## What had to come back

Each of these was left out of the first version, and a story then got a wrong answer or a status without `partial`.

- A wait of up to 6 s after a return, while payments from before it keep arriving. That is all that is left of the last look.
- An unmet count stands for all later stamps of its debt, since the peer had not yet shown those.
- A peer that is catching up, and has just delivered an old stamp, may hide a backlog for 8 s.
- A full node is unsure for 10 s after any peer has left.
