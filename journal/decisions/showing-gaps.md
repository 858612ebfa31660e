# Save, show and work round each gap

**Status:** current. [evidence](evidence.md) decides what a gap is. This is what lies outside the protocol.

**Problem.** One thin node of 20 died with part of a burst. All 19 others refused whole digests for two hours, and 14 of them said `partial: false`. The 503 named nothing, though the doubt covered seconds.
The remedy was to search every `state` file, and to stop four nodes.

**Choice.** A digest can leave out ranges, and lists them. The status names each gap's peer, and `forget` works through the API.
In the same story, all 19 now say `partial`, one table names the peer and the four nodes, all 19 give equal digests but for 18 s, and 5 s after one `forget` all give whole ones.

## How a node finds what to leave out

It knows its own gaps exactly. But most nodes that refuse have none: a peer says "unsure" of the range, or has a missing ID in it.

| Option | Why, or why not |
|---|---|
| Leave out what peers' caveats name | A caveat is one hull, so two gaps an hour apart cost the hour. A peer's missing IDs are in no caveat |
| A reply that lists ranges | A new message, which a peer of 0.2.1 would not give |
| **Split a refused range and ask again** | No change of the wire, and no new proof: each part that is answered has passed just what a whole digest does. Two splits of up to 64 parts bring two hours down to 16 s |

Without a gap it costs what a plain digest does. With one it takes three rounds: 19 nodes on loopback were compared in 0.07 s.
A digest that would leave out all living stamps is refused. A 200 that says nothing would stop clients from trying another node, and would flatter the share that is answered.

**Wrong guess:** the first form fed peers' caveats into the node's own verdict. A neighbour then left out all 80 s between two gaps of 0.1 s, and its pages said `partial`. A node with no sure outbound peer still goes by that hull.

## In ordinary life

**The aims were missed:** 95% of digests answered, and 99% with `gaps=true`. No node was left refusing at the end of any run, and none lacked a payment.

Each run had 24 real nodes in five sites, 500 payments a second, and 450 s. A node restarted, crashed, paused or died every 15 s, and there was a rolling restart, a cut of 90 s and a surge.
They were development builds of the switch's last drafts, two runs at once on three cores of a busy machine. Only healthy nodes count.

| Seed | Digests refused | With `gaps=true` | And still after asking again for 15 s |
|---|---|---|---|
| 7321 | 16 of 291 | 26 of 735 | 1 |
| 7322 | 16 of 293 | 25 of 725 | 3 |
| 7323 | 21 of 260 | 34 of 682 | 4 |
| 7324 | 21 of 302 | 26 of 747 | 2 |
| 7325 | 43 of 304 | 41 of 706 | 22 |
| All | 8.1% | 4.2% | 0.9% |

What is left refuses *all* stamps for seconds, so there is nothing to work round: a silent peer, a node that is behind after a heal, and the wait of 30 s for a peer that left without saying what it held. One listener's waits stop all its peers, which is most of seed 7325.
For the same reason, many of the 31 answers that listed a gap left out most payments. The next gain is to give those waits, and a peer that is ahead, the stamps in which it differed.

**Outwaiting a silent peer.** Seeds 7302 and 7303 refused 11.3 and 9.5% with `gaps=true`, four in five of them while a peer was silent. Leaving out only that peer's recent stamps would break the promise that every peer has said no.
So the request asks again until the peer answers or is dropped. In the seeds above, which are others, 0.8% were refused so. The price is a p99 of 8 to 11 s, against 4 to 6 s. The median is 0.8 s.

An earlier draft refused 71 and 63% of plain digests in those two seeds, to the end: a holder's mark ran to a lifetime ahead, where no comparison closed it. With `gaps=true` the median answer there left out no payment.

**Upgrades from 0.2.1,** node by node under load, lost nothing and left no gap at the end. With 18 nodes and 600 a second, 1 digest of 127 was refused. With 24 and 1,000, 18 of 228 were, mostly for one `no_claim` gap that lasted until its dialler was back, 59 s later. With `gaps=true`, none of 498 was.

## Comparing two digests

| Option | Why, or why not |
|---|---|
| A digest for each range between the gaps | Two nodes cut at different places |
| A hash for each 16 s | 440 hashes an answer, and a client has to join them |
| An additive hash | The client would still have to ask for the other's ranges, and such sums can be forged |
| **`except`: ask again with the other's gaps** | One more round trip, if the lists differ. The hash is the same as ever, so a ledger can check its own books |

A listing gives what it holds inside the gaps too, or a child would come without its parent. Its gaps are in the last line, not a header: `fetch` can take a broken answer for a whole one, and that line shows the end.

## Saving

A gap is a line of JSON in `state`, by types of the node's own, so that the protocol's can change. The plan was to delete the merging of versions along with the debts.
That was wrong: a linked peer's gap changes twice a second, and while the pool cannot be synced no version may leave the record. So `merging.rs` stays, at half the size, and works on values where the old one worked on text.
A record with gaps also has one `debt` line that no release can read. Going back is not supported, but 0.2.1 would otherwise skip the gaps and deny their payments.

The claim is saved at most twice a second. What was accepted since comes from the pledge, which is written before each OK. Its *tail* is left out: that has had no OK, and would have every restart claim a range.

The migration is tested on files that 0.1.1, 0.2.0 and 0.2.1 wrote after two holders died. 0.1.0 saved no debts.

## Forgetting

`forget gaps` also writes off the overdue IDs in those gaps, which would otherwise go on stopping digests. That was the second command of the old remedy. They still stop their own 404s, which costs nobody anything.
A folder that is typed is never matched with an API from the settings, which may be another node's.

## What the status still cannot know

It asks nobody. A peer that lacks a named ID and has no gap, or is out of budget, shows only when a digest is asked for. The status then says `partial` for 10 s, or until a digest succeeds.
