# One walk, in which a difference counts once it has outlived the flood

**Status:** current.

## The problem

A child may not be stamped before its parent. So once a busy wallet has spent a payment from a fast clock, all that it pays for up to two minutes
has that one stamp. On real nodes with no fault, that cost 398 B of overhead a transaction (660 B at the worst), and 1 to 5% of questions were refused.

A trace showed why. A slice that keeps gaining never has the same fingerprint at two nodes, so it was pulled. The pull was sized by a count that was already stale,
and fell back to a filter in pages. A page brought a child without its parent. The cure for that orphan was to have the whole slice sent again.

Behind that lay one flaw in four places. Comparisons, sweeps, glances and the handover each went by *stamps* to tell what the flood was still carrying, and each had its own patch for where that fails.

## What was done

| Change | Its own gain |
|---|---|
| "Mend a busy slice without sending it again": a sketch is sized by what is in flight, its answer leaves that out (`Landed`), and a pull no longer keeps the flood out of a future slice | 398 B to 27 B on real nodes, and no refusals |
| "Compare with each peer by one walk": one `Reconciler` for each link, with [parities](../../docs/protocol.md#fingerprints) | 14.7 B to 12.4 B in the story of busy wallets, which cost 5.2 B with their own stamps. [T50](../bugs/closed/T50-thin-backlog-by-round-trips.md) and two seeds of the oracle are cured |

It saved next to no code: 2,136 lines came and 2,208 went. Checks still have a comparison of their own.

## Behind queues, a flight takes longer

The walk took a flight for 1.5 s everywhere. Among 100 simulated nodes that wait 80 ms for a processor, it made twice the exchanges of the three old walks, to repair half as much.

| Variant, on seed 1 | Splits | Pulls |
|---|---|---|
| The old walks | 2,016 | 4,264 |
| One walk | 7,957 | 4,542 |
| The newest zone always by slices. Left out | 5,413 | 6,748 |
| Late arrivals in the newest zone are no noise. Left out | 6,756 | 6,176 |
| Any gap in a bucket that is gaining may be in flight | 7,744 | 4,236 |
| and the wait does not come off a claim's timeout | 7,674 | 2,410 |
| and a peer that had fewer is left to the pass, and proofs yield like passes | 5,121 | 2,624 |

The last three apply only to a peer whose answers queue, while the node waits for a processor or limits its clients. Applied to any such peer, they made a siege take 10.9 s, where 9.3 are allowed.
Applied whenever most peers' answers queue, they let peers that send slowly delay payments by 21 to 28 s, and not 9 to 19. Attackers who also report an overload might still do that, which was not tried. Applied always, the first of them let a pull race the flood after a heal, and two bodies came twice.

Much of that delay was the stream's, which took the same queues for congestion and made comparisons rare. On seeds 1, 2, 3 and 6 of the siege by peers that send slowly, and two seeds of a starved heal:

| Comparisons yield to a stream | Siege, p99 | Heal | Its new payments, p99 |
|---|---|---|---|
| Whenever most answers queue | 10, 30, 9 and 18 s | 34 and 33 s | 18 and 6 s |
| Never for queues | 10, 19, 9 and 17 s | 44 and 46 s | 9 and 8 s |
| **Not at a node that has fallen behind with time to spare** | 10, 12, 9 and 16 s | 37 and 32 s | 7 and 5 s |

Two more faults showed once the stream and the walk were joined. Claims that had waited behind the stream were hedged at all peers at once, so a slow node got 368 bodies twice.
And a node whose flood lagged in a heal gave the flood up, so new payments waited for the whole backlog. The heals are those of `lab/sim/tests/heals.rs`, whose seeds are among these.

| Beside a stream | Bodies twice | Heal on 0.13 of a core, seed 1 | New payments on 0.115, p99, seeds 1 to 4 |
|---|---|---|---|
| Before | 368 | 32.6 s | 7 to 21 s on seed 1, by the commit |
| No hedge while a prompt pull is bringing the slice | Over 300 | 25.4 s | 6.6, 5.8, 9.3 and 3.8 s |
| and no early hedge of the newest slices | 37 | 27.9 s | 24.2, 6.3, 8.6 and 4.7 s |
| and a node that is behind pulls the newest first. Left out | About 80 | 27.9 s | 24.0, 5.4, 7.1 and 5.0 s |
| **In its place: a catch-up never makes a node give up the flood** | 37 | 27.9 s | 9.1, 5.6, 7.1 and 3.7 s |

## Options that lost

| Option | Why |
|---|---|
| Withhold from a pull's answer all that was admitted lately, by its position | That withheld what had itself just been pulled, and a story got a wrong 404. Only what the flood or a client brought is in flight |
| A sketch of the last arrivals in each answer | Four bytes for each that may differ, where a parity takes two bits for each in flight. Not built |
| Sums without a salt, shared by all links | Anyone could forge a collision. Not built |
| No passes by listeners on inbound links | It weakens the bound on repair |
| In the store, a filter of each second's IDs, and no summaries of slices that are still gaining | Built, and left out. Leaving out the summaries broke two tests of how much a reopened store reads. The gain was not measured |
| A ring of 256 tables for what was seen, and arrivals kept by bucket ("Keep scattered stamps in fewer tables, and arrivals by their bucket") | These were the two largest items of the profile. With wrong clocks, 18 real nodes took 16.3 µs in place of 15.7, in one run each. The misses of the cache only moved |
| Comparing as seldom as beside a stream, and no speculation, while the node waits for a processor and most peers' answers queue | On four cores at 3,500 tx/s, with nine nodes killed for 4 s, p99 without and with it was 5.5 and 1.7 s, and then 1.0 and 3.0 s, among 52 real nodes. Among 54 it was never and 6.1 s, and 58 collapsed either way. That is promising but not proven, and a round of passes would take a minute under siege. It was a few lines under a switch |

## What is left

- **Wrong clocks cost too much CPU.** The guess that comparing was most of it was wrong. Beside 20,700 samples of the usual work, a profile had 6,000 more in the store's look-ups, 3,000 in parities, 2,800 in the tables of what was seen and 1,300 in the compactor.
- **The first seconds of an inherited stamp.** A node that has yet to receive any asks by the tree, which has no parity, and then pulls by filters for a second. That is 3.4 B of the story's 12.4.
- **[Growth with the links](../bugs/open/T8-growth-from-8-links-to-32.md)** without the flood.
- **Starved nodes.** When the flood is over 2 s late, all of it counts as in flight. Solving parities took 13% of the samples of one heal that collapsed on too few cores. No run without them was made.
- A parity has room for 38,000 arrivals a second in one bucket. Nothing here was run at 100,000 tx/s.
- **Several simulations are close to their limits,** and any change of timing can turn them. The two rules for hedges above broke a story of [T68](../bugs/open/T68-one-liar-of-two.md), so they now hold only beside a *congested* stream.
  That was the third of four forms tried against the tests. New payments on 0.115 of a core then take 3.9 to 6.0 s at p99, and the heal on 0.13 takes 32.6, 25.1 and 29.9 s on seeds 1 to 3.
