# Short IDs: from 32 bits to about 18

## The problem

The first working version (`ac8c8c6`) announced in 4 bytes, grouped by slice, and sent a 2-byte length before each body.
On 120 processes at 7,000 tx/s (`tidewire-lab testnet scenarios/peak.toml --duration 15s --warm-up 3s`) it cost:

| B per transaction | All | Listeners | Dial-only |
|---|---|---|---|
| `ac8c8c6` | 13.00 | **14.91** | 11.72 |

The aim was at most 14 for each kind. Of the 13.00, announcements were 8.61 and lengths 1.99. Nothing else was worth
more than a byte.

## Why not simply fewer bits

A collision makes a node skip a transaction, which then waits some seconds for the repair. With 450 transactions to a
slice and *b* bits, that happens to one transaction in 2^*b*/225 at each node. But delivery time runs to the *last* of
60,000 nodes. By that arithmetic 32 bits send 0.3% of transactions through the repair somewhere, and 24 bits 55%. So at
first 32 bits looked like the least that would do.

## The way out: a repeat means a twin

A feed announces each transaction once. So if the peer that brought a short ID announces it *again*, it must be another
transaction, and can be requested at once. The collision shows itself, for free, and costs at most the head start of the
other feed. What still slips through is a twin of something that came from elsewhere: from a client, or as a first
announcement. That is about five nodes for each transaction however large the network is, so the width no longer has to
grow with it.

Asking whichever feed repeats itself first was considered too. It would sometimes fetch the first transaction again,
since two feeds may announce a pair in different orders. Asking only the peer that brought the first never does.

That also changed what a node must remember. It had kept, for each slice being announced, the short IDs of everything in
the pool, loading old slices from disk when a late client stamped into them. With 20 bits, a late transaction would have
matched one of those 450 old ones at one node in 2,300, with no feed to vouch for it. But all announcements of one
transaction come within seconds, so only *recent* arrivals need be known. The pool is no longer consulted at all, and no
peer can make a node read its disk by announcing.

Then the tags of a slice are sorted and sent as Rice-coded gaps, which saves about three more bits each, and lengths go in
a 9 to 13-bit code.

| Simulated, same scenario, 20 s | All | Listeners | Dial-only | Announcements | Lengths | p99 |
|---|---|---|---|---|---|---|
| `355f8f3` | 7.52 | 8.99 | 6.54 | 4.51 | 1.38 | 1.48 s |

That run had 3,515 collisions in 16.7 million downloads. Counted from outside over real TCP, the next commits gave 7.4 to
8.0 B.

## What went wrong

- **Duplicates at a change of role.** A story test of a heal found duplicate bodies. I guessed that they were old repairs,
  announced to subscribers that had forgotten them, and added `Mention`, which names those by full ID. The hole was real,
  but the duplicates stayed. Printing them showed the cause: a peer that went from hearing first announcements to being a
  subscriber was told of one batch twice, and took it all for twins. The announcer now keeps a high-water mark for each link.
- **Half a link number.** To save memory I kept only the low 32 bits of the announcer's link. In the simulator two feeds
  could share them, and one node then fetched 3,500 duplicates a second for good (`3ea7bc7`).
- **Forgetting by time.** In an overloaded network one feed can lag the other by more than 11 s. Generations now end only
  when they are full as well as old.

## Not done, on purpose

A body starts with a constant version byte and a stamp that its announcement has nearly given away, so about 7 B could be
left out of each. It would make the overhead look close to nothing. But that is compressing transactions, not relaying
them more cheaply, and it would make our figure incomparable with anyone else's.

## Widths

Measured as in [flood](flood.md#how-it-was-measured), with `--set node.short_id_bits=...`, at 7,000 tx/s on 120 nodes and on 3,000.
*B* is the overhead, times are seconds to the last node, and *repairs* is how many arrivals in a million came by the repair.

| Bits | **120:** B | p99 | max | repairs | **3,000:** B | p99 | max | repairs |
|---|---|---|---|---|---|---|---|---|
| 12 | 6.49 | 3.81 | 8.26 | 5,501 | 5.92 | 6.74 | 9.05 | 1,510 |
| 16 | 6.69 | 2.57 | 7.06 | 535 | 6.74 | 4.16 | 7.38 | 273 |
| **20** | 7.46 | 1.18 | 6.33 | 180 | 7.73 | 1.78 | 7.41 | 202 |
| 24 | 8.45 | 1.16 | 5.18 | 167 | 8.73 | 1.77 | 6.56 | 193 |
| 28 | 9.47 | 1.18 | 1.60 | 164 | 9.73 | 1.76 | 2.80 | 197 |
| 32, not packed (`eff48cd`) | 12.10 | 1.25 | 1.66 | 9 | 12.24 | 2.03 | 8.52 | 57 |

Four bits cost one byte, as two feeds each send them. Below 20 the twins that slip through reach 1% of transactions, and p99
jumps to the repair's time; at 12 bits on 120 nodes the repair also eats most of the saving. Above 20, p99
gains nothing. That holds at both sizes, as hoped. **20 bits** is the narrowest tried that keeps p99, and the widest under 8 B.

The price is the tail. At 20 bits the slowest transaction of a run takes 6 to 7 s, and at 28 bits under 3 s. An operator
who cares for the slowest few can have that for 2 B. The last row is an older commit that differs in much else, so
compare only its overhead: 8.5 B of it was announcements, against 4.5 B now.
