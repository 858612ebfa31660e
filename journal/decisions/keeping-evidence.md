# Keeping the evidence of voids that are not in force

- **The problem.** A node hears of a void once on each link. 0.3.0 dropped what it could not use at that moment, for want of room or because it had expired by the node's clock, and kept two notes of that which could disagree. Three bugs came of it: [W1452](../bugs/closed/W1452-void-misses-a-clock-ahead.md), [T1453](../bugs/closed/T1453-doubt-outlasts-a-void-without-room.md) and [W1467](../bugs/closed/W1467-known-void-is-accepted.md).
- **The choice.** One value, `Known`, has all evidence as *in force*, *waiting* or *lapsed*, and is saved whole. Every doubt and refusal is derived from it. When the pool's floor moves either way, what has changed its place is filed again.
- **The number.** It keeps at most 6,144 pieces, of about 550 B each. No message is new.
- **The state.** Current, in `crates/node/src/owner/known.rs`.

## The options

Only the chosen one was built. The others were judged by reading.

| For a clock that is put right | Against it |
|---|---|
| Make all links anew when the floor falls | Each closed link can leave a gap. If all nodes shared the wrong clock, all have forgotten the void, and the revoked key pays again |
| Ask peers for their voids again, by a new message | The same loss, and 0.3.0 would not answer |
| Compare a hash of the voids in each probe | Nodes differ by right around each expiry, and the protocol would have to know of grants |
| **Keep the 1,024 that lapsed last** | A clock that is far ahead can still cost the voids beyond those. Peers then have them |

A lapsed void is replaced only by one that ends later. With "the last to come" instead, a peer could have a node save its file without end, by sending 1,025 old ones in a circle.

The first idea for the doubt was a set of bare voids, of 16 B each. It gives the right range, but a node could then put none of them in force when room came, since it must pass the evidence on.

## What is left

[H923](../bugs/open/H923-no-room-for-a-void.md). Any bound leaves it further along, so raising the limit of 1,024 would only steer round its case. With no bound short of the 65,535 accounts, a new link would begin with up to 30 MB and each page would carry 5 MB.
That takes a comparison of voids in place of sending them all, and a form of page that names only changes.
