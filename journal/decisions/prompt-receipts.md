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

## Beside 0.2.1

Release builds with thin LTO, on the same cores, while the machine grew much busier. By then a batch that is half full no longer waited 4 ms for others. That change was not measured by itself.

| Senders of 1,000 | 0.2.1: thousands a second | Slowest, s | Now | Slowest, s | Now, without receipts |
|---|---|---|---|---|---|
| 4 | 121, 3.7, 136 | 2.0, 9.6, 3.1 | 167, 156, 172 | 0.07, 0.06, 0.08 | 230, 242, 221 |
| 16 | 130, 198, 3.7 | 7.1, 1.0, 10.1 | 243, 274, 273 | 0.14, 0.20, 0.14 | 340, 336, 305 |

## The roofline

**The aim of nine tenths is missed:** four senders reach 72% of their rate without receipts, and sixteen 80%.

At a fixed 100,000 a second with one peer, receipts cost the gateway 4% more processor time, and a batch took 8.7 ms against 4.8 at the median. The difference is the request, and the peer's work on 1,000 payments, and its sync.
A sender that waits for each batch stands idle for that long, so the floor for four of them is about where they are. A [stream](streams-of-submissions.md) does not wait, but was not timed with receipts.
