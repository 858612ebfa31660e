# Short IDs: from 32 bits to 20

**Status:** current.

- **The problem.** Announcements were two thirds of all overhead. But a narrower ID collides more often, and a collision at any one of 60,000 nodes delays that transaction by seconds.
- **The choice.** 20 salted bits within a slice, sorted and Rice-coded into about 18, and a way to notice a collision where it happens.
- **The number.** Overhead fell from 13.0 B to 7.5. At 16 bits p99 doubles, and at 24 it gains nothing.

The figures are of the first design (`d40050c`). The second keeps the width and the coding, and notices collisions by [a checksum](../../docs/protocol.md#announcing).

## Where the bytes were

The first working version (`ac8c8c6`) announced in 4 bytes, and sent a 2-byte length before each body. The aim was at most 14 B for each kind of node.

| `peak.toml`, 120 nodes, in B | All | Listeners | Dial-only | Announcements | Lengths |
|---|---|---|---|---|---|
| `ac8c8c6`, real processes | 13.00 | **14.91** | 11.72 | 8.61 | 1.99 |
| `355f8f3`, simulated | 7.52 | 8.99 | 6.54 | 4.51 | 1.38 |

The second run had 3,515 collisions in 16.7 million downloads, and a p99 of 1.48 s. Over real TCP the next commits gave 7.4 to 8.0 B.

## Why not simply fewer bits

With 450 transactions to a slice and *b* bits, a node skips one transaction in 2^*b*/225, which then waits for the repair. But delivery time runs to the *last* of
60,000 nodes. By that arithmetic 32 bits send 0.3% of transactions through the repair somewhere, and 24 bits 55%. So at first 32 looked like the least that would do.

## A repeat is a collision

This was the first design's only way to notice one. It remains as a fallback, for when the checksum cannot tell.

An upstream peer announces each transaction once. So if the peer that brought a short ID announces it *again*, that is another transaction, and can be requested at once.
What still slips through is a collision with something that came from elsewhere. That is about five nodes for each transaction however large the network is, so the width need not grow with it.
Asking whichever peer repeats itself first would sometimes fetch a duplicate, since two peers may announce a pair in different orders.

All announcements of one transaction come within seconds, so a node need match only *recent* arrivals. It used to load the whole slice from disk, where a late transaction would have matched one of
450 old ones at one node in 2,300. Now no peer can make a node read its disk by announcing.

Sorting a slice's tags and sending Rice-coded gaps saves about three more bits each. Lengths go in a code of 9 to 13 bits.

## Widths

One run each at `19e2c12`, of `tidewire-lab sim scenarios/peak.toml --seed 1 --set node.short_id_bits=...`, with 120 nodes and with 3,000.
*B* is the overhead, times are seconds to the last node, and *repairs* is how many arrivals in a million came by the repair.

| Bits | **120:** B | p99 | max | repairs | **3,000:** B | p99 | max | repairs |
|---|---|---|---|---|---|---|---|---|
| 12 | 6.49 | 3.81 | 8.26 | 5,501 | 5.92 | 6.74 | 9.05 | 1,510 |
| 16 | 6.69 | 2.57 | 7.06 | 535 | 6.74 | 4.16 | 7.38 | 273 |
| **20** | 7.46 | 1.18 | 6.33 | 180 | 7.73 | 1.78 | 7.41 | 202 |
| 24 | 8.45 | 1.16 | 5.18 | 167 | 8.73 | 1.77 | 6.56 | 193 |
| 28 | 9.47 | 1.18 | 1.60 | 164 | 9.73 | 1.76 | 2.80 | 197 |
| 32, not packed (`eff48cd`, which differs in much else) | 12.10 | 1.25 | 1.66 | 9 | 12.24 | 2.03 | 8.52 | 57 |

Four bits cost one byte, as two upstream peers each send them. Below 20 the collisions that slip through reach 1% of transactions, and p99 jumps to the repair's time.
**20 bits** is the narrowest tried that keeps p99, at both sizes. The price was the tail: 6 to 7 s for the slowest transaction, against under 3 s at 28 bits. The second design's checksum is aimed at that tail.

## What went wrong

- **Duplicates at a change of role.** I guessed that they were old repairs, announced to peers that had forgotten them. That hole was real, but the duplicates stayed.
  A first-hop peer that then subscribed was told of one batch twice, and took it all for collisions. The announcer needs a high-water mark for each link.
- **Two links with one number.** To save memory I kept only the low 32 bits of a link's number. Two upstream peers could share those, and one node then fetched 3,500 duplicates a second for good (`3ea7bc7`).
- **Forgetting short IDs by age.** In an overload one upstream peer can lag the other by more than 11 s, and then announces what the node has forgotten.

## Not done, on purpose

A body starts with a constant version byte and a stamp that its announcement has nearly given away, so about 7 B could be left out of each. The overhead would then look close to nothing.
But that is compressing transactions, not relaying them more cheaply, and it would make our figure incomparable with anyone else's.
