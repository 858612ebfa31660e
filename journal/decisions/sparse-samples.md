# Make each link's evidence small, and drop the budget

**Status:** current. It brought [gaps](evidence.md) back after they had been [held back](holding-back-gaps.md).

**Problem.** Full IDs on every link that differs slowed starved heals and fed overloads. A mark in their place leaves a lasting gap, so a budget of IDs only chose between the two.

**Choice.** Samples guard against the loss of several holders at once, which is less likely the more peers a node has. So they are dense only for what came while it had under four peers. All else gets the last 8, and 6 more for each doubling of the distance.
What a node holds *alone* is still listed in full or marked, so one death hides nothing.

**What it costs.** A node with four peers or more no longer names its last 1,024. A payment can be denied if its holder and all others that had it are lost together, none of the lost is a sample, and other payments make up each count. At 7,000 a second the last 1,024 were 0.15 s, so little changes there.
With sparse samples forced, the search of losses denied in 141 of 2,000 worlds, against 119 with dense ones and 173 with debts. **Debts got three of the new ones right** ([W601](../bugs/closed/W601-holder-dies-before-it-has-told.md)), which led to [a gap for a lost side](lost-sites.md).

## What each change gained

The messages were counted by kind in the failing simulations. Each figure is of one run, and each change is on top of those above it.

| Change | Where it showed | Before | After |
|---|---|---|---|
| Sparse samples, no budget, and no marks for lateness | `healthy_nodes_refuse_little…`, digests refused | 12.2% | 5.9% |
| | The search of losses, worlds that only gaps deny | 1 of 4,000 | 0 |
| A node with many links marks a list of over 64 on an old link | `clients_that_keep_trying…`, IDs listed | 8.5 million, and it fails | 12,000 |
| | `chains_heal…` | 1.05 million, and it fails | 89,000 |
| A gap that reaches the edge of expiry is told as beginning at 0 | A starved heal, Caveat messages | 110,000 | 66,000 |
| A node that is behind takes back caveats every 4 s | The same | 66,000 | 7,800 |
| | Its processor time for each payment, against 11.9 µs with debts | 12.7 µs | 12.0 µs |
| Eight samples with each pull, in place of all dense ones with the first | A new node on 2 Mbit/s, its slowest new payment, limit 1.86 s | 1.88 s | Within it |
| A silent holder's stamps are alone only while it is silent. Stamps from after a link's start get 8 samples | The crowded pause, p99 against 4.1 s with debts | 12.9 s | 7.8 s |
| A claim costs more on many links, and lists go by the number of links | The same, and its claims | 7.8 s; 41,000 | 5.3 s; 14,000 |
| IDs go in pieces of 64 | `nor_any_that_was_stamped_ahead` | A wrong status | None |

An ID that is lacking is looked for twice a second, and not at each tick. In the overload of patient clients that saved at most 0.2 µs of 13, which is within the noise. All these figures are from before the mark and the seats.

**That overload still tipped in about one run of seven,** against none of 12 with debts. One listener stayed 50 s behind, and spent 84% of its core on looking samples up, each by a pass through its slice. They are now looked for among the keys that comparisons keep at hand, and seven seeds took 8.4 to 10.2 s at p99.
Before that was measured, 12 combinations of fewer receipts, claims and caveats were tried, and only drew the seeds anew. `Kept` for pulls alone cut control from 5.7 to 3.8 B a payment, but left the peers of a thin line behind in one world. Without it, `comparing_on_32_links…` fails. So it holds for nodes with over 24 links, **a bound that those two tests chose.** Slices of over 1,024 go by the pool's index, or a heavy flood fails its test.

The starved heal is `fleet-partition` on 32 nodes with 0.115 cores each:

| | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Debts (`7fa8e656`) | 34.1 s | 36.2 | 32.4 | 34.9 |
| Sparse samples and short lists | 39.5 | 37.6 | 41.6 | 37.7 |
| That, without any for a peer that pulls | 37.9 | 36.5 | 40.1 | 35.0 |
| The second row, with fewer caveats | 37.7 | 36.0 | 37.6 | 37.0 |
| And eight with each pull | 35.6 | 34.2 | 33.9 | 32.3 |

## Three faults that the switch had only uncovered

- **A slice was sent 13 times up a thin line.** With 32 links a payment of 60 kB is 15 s on its way, and each peer may insist once. Further copies of large payments are now spaced. Over 11 sizes the worst fell from 1.56 times what the line needs to 1.44, and the mean from 1.36 to 1.30.
- **A line of 30 kB/s took clients while it was full of stale copies.** Those have no receipts, and the line counted as jammed only if *all* links were stuck. Once it is limited and payments are large, two peers will do. A lone stuck peer no longer counts while others answer, since its own uplink may be full of IDs. With a first form of that rule, in 300 worlds 9 are late, for 10 before and 8 with debts, so this mends a case and not the family. With debts that story had passed by accepting nothing for 70 s.
- **A crash in the middle of a backlog could leave no gap,** if others had met each count and the peer was prompt (world 2000537). What that peer would leave is now saved while its backlog comes.

`so_does_a_node_that_only_dials` has gained no slack. Its slowest payment takes 9.75 s of 10, and each further 20 payments a second add about 0.2 s. Variants that differ by a few bytes gave 9.75 to 10.25 s.

## What it has cost elsewhere

- **A surge after a shortage of processors** ([T160](../bugs/open/T160-surge-short-of-processor-time.md)) has 0.25% of answers needlessly `busy` with the mark and debts, and 6 to 11% with gaps. The limit is 0.1%, and the cause is not traced.
- **The open case of a crowded pause** takes 16.9 to 19.2 s at p99 over four seeds, against 11.7 to 19.1 with the mark and debts, and 13 to 23% more processor time. That was on a build with the new lanes.
- **The lane up to the present is held back again.** Beside gaps it failed `comparing_on_32_links…` and `peers_that_answer_each_get…`. With debts too, it draws three worlds of the search of losses the wrong way.
- **The aim of 1% needless lasting refusals is missed.** The oracle's loss worlds from seed 30,700,000 have about 3.7%, and 9% with marks forced.

## Wrong guesses

- **That the IDs were the cost of a starved heal.** Without any for pullers it was still 2.5 s slower than with debts. Half of all control messages were caveats: gaps come and go where debts stayed, and each that goes is counted down on every link.
- **That the new rules for thin lines tipped the overload.** Narrowing both changed nothing in it. They stay narrow.
- **That bytes were the cost of an ID.** In the simulator a look-up goes through a slice, and a message costs a frame at each end. 15 MB of IDs were 50 ms for each node.
- **That a peer which pulls needs all dense samples once.** Every link pulls the end of a backlog, so that was 450,000 IDs in one heal.
- **That a repeat can wait until the first copy has been read.** In two of three forms, one of 11 backlogs never crossed. That was not traced.
- **That most links have to be stuck** before a line counts as jammed. Six thresholds of a third or a half changed nothing.

Short salted IDs were not tried: a half ID is 9 B already, and bytes were not the cost. Nor was a mark that ends by arrival, since for what is held alone the last ID proves nothing of the others.
