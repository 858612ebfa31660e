# W35: a node denied what could not get past a full peer

- **State:** partly fixed. It was one of [W1](bug-W1-denials-while-behind.md)'s holes.
- **How it showed:** A full node was all that linked a payment's holder with the rest. A node that it dialled, or that also had a whole outbound peer, denied the payment for as long as it stayed full.
  A node whose only outbound peer it was, and that had an inbound one, denied from when it left until just after it was back.
- **Cause:** Nothing passes a full node, and its doubt is only a word. A word counts only if all outbound peers give it, and it was forgotten with the link.
- **Fix:** The payments now get past. A full node compares its peers with each other, two at a time, and *ferries* one's pull to the other and the answer back (`repair/ferry.rs`).
  Nobody is believed more than before. A node that is ferried 100 a second denies nothing meanwhile, as with any stranger that delivers so many.
  And a node stays unfed for 10 s after the outbound peer that made it so has left, unless another is whole and fed.
- **Test:** `what_lies_behind_a_full_peer_is_not_denied_if_that_is_one_of_several`, `nor_if_it_only_dials_in` and `nor_is_what_lies_behind_it_denied_while_it_restarts` fail without it. `protocol: ferry.rs` has loads, chains, caps and liars.
  In 1,251 random networks of three to nine nodes, with one full node or two that were not linked, and most with a restart, every payment was at every other node within 20 s of the load's end.
- **Cost:** Five messages, behind feature 32. A full node begins up to ten crossings a second, which take a few hundred bytes each if its peers agree. It carries what it cannot keep, which it counts as duplicates.
  What crosses is on its way for 4 to 10 s among a few peers, and may be denied meanwhile. Each peer has its turn once in 15 s if there are 150.
- **Failed attempts:**
  - Passing on only words, such as counts or IDs, was given up on paper. An inbound peer that names what it turned away says nothing that a stranger cannot, so either strangers stop denials for free or the honest are ignored.
    Referring the peers to each other fails where neither listens, or discovery is off.
  - Ordering only the slices in which the giver has more. Chains on both sides then crossed by a few slices at a time, since their parents lay in the others.
- **Attacked:** With liars as strangers and as givers, which found [H30](bug-H30-liars-use-the-ferry.md), and with wrong clocks at peak load, which found [T34](bug-T34-ferry-unsettles-sound-peers.md).
  All eight nodes of a mesh full at once, and a heal of chains beside two full nodes, went as without the ferry. A node with too thin an uplink accepted up to 5% fewer. Among late stamps, each full node's surveys cost about 130 kB/s.
  Where 150 nodes had only a full hub to dial, over a quarter of their copies of 4,000 payments had not come after a minute. None was denied.
  Five real nodes ran around a full pool or disk at up to 800 tx/s, some with a node of 0.1.0 or without the feature. All had crossed 5 s after the load, unless the ferry or the giver lacked it.
- **Still open:** Nothing is ferried through two full nodes in a row (`nor_what_lies_behind_two_full_nodes_in_a_row` is expected to fail), or if one of the three is of 0.1.0.
  The second full node would have to answer surveys and pulls for a peer of its own. That was not tried. A node with a thin uplink takes part only in its turns, and liars among the full node's peers can delay a crossing.
