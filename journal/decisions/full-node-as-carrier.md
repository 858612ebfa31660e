# A full node as a mere carrier

**Status:** superseded by [circuits](circuits.md), which finished this trial and replaced the ferry.

The ferry compares and orders on its own, and has had to learn again most of what the repair knows. So we tried a full node that only carries the ordinary repair's messages.
The trial is not in the product.

## The trial

The full node opened a *tunnel* for each pair of its peers with room, up to 15, and passed Probe, Echo, Split, Parts, Offer, Pull, bodies and PullEnd through them.
Each end kept a peer for the tunnel, which the repair could look up but which was in no list of links. So it was no witness, voter or flood peer. That took 200 lines.

| | The ferry | The trial |
|---|---|---|
| The stories of chains, large slices, the peak and long lines | Pass | Pass, with none of the ferry's walks or loads |
| [T81](../bugs/closed/T81-distant-peers-take-turns.md), its seed 100983, and what is left of [T34](../bugs/closed/T34-ferry-unsettles-sound-peers.md) | Fail | Pass |
| Small worlds whose best linked node is full | Up to one in 100 is late | None of 400 |

It is the better way through one full node, since all pairs are served at once, and each has several pulls on their way.

## Why it was not kept

- **Nothing could be deleted.** Peers of the last release take only what a ferry offers, holders of 0.1.0 give only to one, and any row may have such a node in it. The tunnels would be a third mechanism.
- **It was not finished.** It lacked these, and the stories' links have no limit to what may wait, which flatters it:
  1. Credit in bytes for each tunnel, returned as the carrier's queue drains, and the carrier's cap on uploads.
  2. The carrier's check of the bodies, and one account of work and orphans for all of a link's tunnels.
  3. Readiness: what comes through a tunnel must leave stamps unproven, as what is ferried does.
  4. Rows, and a full node's own pool. Crossings served those in the trial.
  5. Which pairs get a tunnel if there are many. Pairs with another way need none, so a crossing that has carried something could open it. That would not cure [T43](../bugs/closed/T43-strangers-dilute-the-crossings.md).
