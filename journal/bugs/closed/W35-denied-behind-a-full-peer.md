# W35: a node denied what could not get past a full peer

- **State:** fixed. It was one of [W1](../closed/W1-denials-while-behind.md)'s holes. The ferry that this page describes has since been replaced by [circuits](../../decisions/circuits.md).
- **What you may still see:** No payment crosses over 32 full nodes in a row.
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
- **Attacked:** With liars as strangers and as givers, which found [H30](../closed/H30-liars-use-the-ferry.md), and with wrong clocks at peak load, which found [T34](../closed/T34-ferry-unsettles-sound-peers.md).
  All eight nodes of a mesh full at once, and a heal of chains beside two full nodes, went as without the ferry. A node with too thin an uplink accepted up to 5% fewer. Among late stamps, each full node's surveys cost about 130 kB/s.
  Where 150 nodes had only a full hub to dial, over a quarter of their copies of 4,000 payments had not come after a minute. None was denied.
  Five real nodes ran around a full pool or disk at up to 800 tx/s, some with a node of 0.1.0 or without the feature. All had crossed 5 s after the load, unless the ferry or the giver lacked it.

## Several full nodes in a row

- **How it showed:** The second refused every survey, so nothing crossed, and the nodes beyond denied it for as long as both were full.
- **Fix:** The first asks it to *extend* the crossing, and it passes each question on to a peer of its own, and the answer back (`repair/ferry/passage.rs`). Nobody is believed more than before.
  Only the turn of a peer with room is extended, so nothing changes where all are full.
- **Test:** `nor_what_lies_behind_two_full_nodes_in_a_row` fails without it. `protocol: passages.rs` has rows of up to 17, chains, wrong clocks, caps, restarts, rings and strangers.
  On real nodes, the case `two_full_nodes_in_a_row` gave 404 after 40 s before, and 200 after 2 to 4 s since.
  In 1,600 random networks of 4 to 30 nodes, mostly full, some with restarts, wrong clocks or pools whose room came and went, everything crossed and no link was closed for a breach.
  It took 5 to 8 s from the load's end at the median, and 39 s at most. Through a row of 16, each 100 ms from the next, it took 34 s.
- **Cost:** One message, behind feature 128. Each full node on the way carries the load, and holds up to four more of 320 KiB.
- **Failed attempts:**
  - A word from the full node that it has a full peer, on paper. A stranger can say the same, and it would have to count from inbound peers too.
  - Letting two crossings that meet head-on wait until one gave up. Through rows of ten and more, many had not crossed after 90 s. Now the one that has come farther goes on.
- **Attacked:** With strangers who ask for passages, which found [N34](../closed/N34-strangers-take-all-passages.md), and with both fuzzers, which now send Extend.
  In a mesh of 12 of which 9 to 12 were full, offered 2,000 tx/s, as many were accepted as without the feature, and overhead was within 1%.

## A holder of 0.1.0

- **How it showed:** It answers no survey, so nothing of its crossed, and the nodes beyond denied it.
- **Fix:** The full node sends it a split in place of each survey, and then the order as a pull. It answers under its link's secret salt, so only counts are compared. There is no crossing back.
- **Test:** `nor_if_one_on_the_way_is_of_an_older_release` failed without it. `so_do_the_chains_of_an_older_release_…` has a load.
- **Cost:** No new message. Peers of 0.1.0 take turns too, each with a split and a survey. One that is cut off and lacks much has an order made for it in vain each time: four nodes spent 11 to 50 kB/s in all, against 3 to 8.
- **Attacked:** A crowd of older peers showed [N36](../closed/N36-older-peers-keep-a-taker-busy.md), whose fix makes this slower. Two real nodes of 0.1.0 behind a full one took 15,737 payments, and all crossed: chains, large ones, late stamps, and through three kills and a pause. Neither logged a breach, and `hostile_network` passed 94 more seeds.
  In stories, up to 12 liars posed as 0.1.0, and stalled or sent orphans. The full node kept none, and a taker at most 8.5 MB, as from newer liars.
- **Where it failed:** In the slices in which the taker had as many or more. With a minute of load on both sides, 87 to 100% did not cross. The oldest of those went on differing, and hid the rest.
- **Fix of that:** Every slice in which the counts differ is ordered, and so are those beside it. Each crossing goes on where the last ended, and the holder's newest slices are ordered whatever their counts.
  `nor_should_it_be_if_that_has_no_more_than_the_other_side`, `ferry_stops::so_does_one_of_an_older_release` and the next two fail without it, as does the case `lone_payment_of_an_old_holder_never_crosses`, which an attack on this fix found. From a real node of 0.1.0, 16,000 mixed payments crossed one full node in 8 s, and two in 60 s. It costs a full node with such peers one more order a second.

## What has yet to cross

- **How it showed:** Beside a whole outbound peer, a node denied the rest of a backlog that crossed at under 100 a second, as under a cap. And all that lay beyond a full node of 0.1.0.
- **Fix:** Once a trusted peer has ferried it anything new, the stamps from that invitation on are unproven for 20 s, and it tells its peers so (`repair/readiness/uncrossed.rs`).
  All stamps are while such a peer of 0.1.0 reports no slots, and has nothing of the last seconds where the node has something, [for 3 s on end](../closed/T84-old-seed-passes-for-full.md).
- **Test:** `protocol: uncrossed.rs`, whose first two fail without it. The others show that a stranger, a sound peer of 0.1.0, and full nodes whose peers have other ways, leave nothing unproven.
- **Cost:** 503s for the newest stamps while a node is fed through a ferry, and for 20 s after. Beside a full node of 0.1.0, for all stamps until it has room, whether or not anybody lies beyond it.
- **Not done:** To deny nothing beside any full peer that is not bypassed. A few small pools would then stop all denials in a large network that lacks nothing.

## Asking through a full node

- **How it showed:** Beside a whole outbound peer, a node denied what lay beyond a full one until the first crossing, which could take 40 s.
- **Fix:** A node now [asks its peers](../../decisions/asking-before-a-denial.md) before a 404, and a full one forwards the question. A "yes" from beyond it stops the denial, whoever else is sure. The forms with peers of 0.1.0 have gone, since those are refused.
- **Test:** `a_full_peer_forwards_the_question_however_many_more_are_in_the_way` has 11 full nodes that ferry nothing. `what_lies_beyond_a_full_peer_is_not_left_out_of_a_digest` has one, and asks 10 s after the payment. Digests in the first seconds, or through several, were not tried.

## A full peer of `c1710f9c` with over 33 peers

- **How it showed:** It names no sources, so it passed for one that is catching up, and a sure peer overruled it.
- **Fix:** It refuses surveys. An outbound peer that does so while it says that it is behind is not overruled, and such a peer is now surveyed before a digest too (`denial/surveys.rs`).
- **Test:** `questions::nor_if_that_peer_has_too_many_others_to_name`. It has not been run against a real node of that release. A status asks nobody, so it does not say `partial` there.

## A full dialler of `c1710f9c`

- **Found by:** A story, and then on real nodes by testing against a record of clients' requests.
- **How it showed:** It had dialled both the holder and the node that was asked. That gave 20 of 20 404s and a whole digest, 30 to 50 s after the OK.
- **Cause:** Its refusal of a survey counted only on an outbound link. It says the same whether or not anything lies beyond it, so to heed it lets any stranger stop every 404. That was long taken for a reason not to.
- **Fix:** A refusal is not a no, from any peer ([the one rule](../../decisions/every-peers-no.md)).
- **Test:** `questions::nor_if_that_peer_has_only_dialled_in`, and the case `denied_beyond_a_full_dialler`.
- **Cost:** No 404 and no digest beside a full peer of that release, until it has room or is upgraded. A stranger can pose as one.

## What does not cross

Nothing crosses more than 32 full nodes in a row, so such a row is a partition. That is a chosen limit, which bounds how many nodes one stranger's circuit ties up. And a far end is drawn at random, so among thousands of full nodes the few with room may take long to meet.
