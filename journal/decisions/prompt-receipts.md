# Receipts that keep up with batches

**Status:** current. It adds to [one-sync](one-sync.md).

- **The problem.** With four senders of 1,000-payment batches and `until=relayed`, a batch waited 1 to 10 s, though a peer had it within 0.15 s.
- **The choice.** A peer keeps the announcements for which payers wait, those have wide tags, and a receipt that does not vouch for admission is followed by a question at once.
- **The number.** The slowest batch takes 42 to 54 ms, against 1,009 to 3,071.

## The trace

The peers' counters told two kinds of stall apart. Those of 3 s came with `skipped_announcements` ([T730](../bugs/closed/T730-first-hop-dropped-in-a-burst.md)).
Those of 1 s came with `short_id_collisions`, and no skip ([T731](../bugs/closed/T731-false-match-delays-a-receipt.md)).
The second is no rare event. 1,000 tags of 20 bits meet the 1,000 others of their slice about once in each batch, so it is the peers that had no collision that kept most batches prompt.

Three nodes and the senders shared five cores of a busy machine, with development builds and pools in memory. Three runs of 4 s each:

| Four senders of 1,000 | Before: thousands a second | Slowest, ms | After | Slowest, ms |
|---|---|---|---|---|
| As fast as they go | 133, 112, 179 | 3,071, 3,069, 1,009 | 217, 200, 163 | 42, 46, 54 |
| At 7,000 a second | 5.2, 5.7, 5.8 | 1,341, 1,506, 1,178 | 7.2, 7.2, 7.2 | 30, 42, 23 |
| Each a chain | Not run | | 180, 220, 169 | 97, 95, 87 |
| Without receipts, two runs | 294, 234 | 54, 53 | 288, 317 | 66, 36 |

The row at 7,000 had no skips, so it shows the gain of the tags and the question by themselves. The room has its own story.

## Options

All but the chosen were only reasoned.

| Option | |
|---|---|
| The sender holds a batch back until the peer has room, as a node that only dials does | It needs no new peer, but sends at the next tick, 40 ms later, and has to guess the peer's window |
| Every first hop shares the room of a heavy flood | That is a million short IDs, which any stranger could have looked up again at each tick |
| **Hurried first hops share 65,536** | Before those have come, the flood counts as heavy. Other traffic is as it was, to the byte |
| The peer checks the announcement again once the false match is solved | It mends only collisions, and only at new peers. A push that overtakes the announcement of its parents gives the same receipt |
| Wide tags alone | They cost 1.4 B for each payment and first hop. At 200,000 a second, 2 to 4 false matches in 4 s were left, each a stall |
| **Wide tags, and the question** | It takes one round trip more, and 10 B each way for each member. 0.2.1 answers it too |

## The roofline

A sender that waits for each batch takes turns with the nodes. Without receipts a turn is the gateway's work and its sync. With them it also has a request, the peer's work and its sync, and up to 4 ms until the batch leaves.
So four such senders reach about two thirds of their rate without receipts, and not the nine tenths that were the aim. That takes more batches under way.
