# W1: a node denied accepted payments while it said itself that it was behind

- **State:** partly fixed. See the end.
- **How it showed:** After a pause, a cut, a full disk or an overload it answered 404 and `clock`, and passed off digests as whole.
- **Cause:** Having caught up was latched for the API.
- **Fix:** One rule for W1 to W8, H5 and H15, in `repair/readiness.rs` and the folder beside it: a node denies, and says that it is ready, only while it has [present proof](../docs/promises.md#what-ready-means) that it is whole. Nothing is latched.
- **Test:** `node: absence.rs`; `protocol: absence.rs`, with stories of random faults; the case `paused_node_denies_what_it_missed`.
- **Cost:** A new message, Doubt, and two small files. And time in which the answer is 503. These are from one run of four or five real nodes, 20 ms apart, at 500 tx/s, until `/readyz` was next seen at 200:

  | After | 503 for |
  |---|---|
  | A start together | 0.9 to 1.2 s |
  | A pause of 0.3 to 1.9 s | 0.4 to 0.6 s. Reads wait that out, for up to 1 s |
  | A pause of 2.5 to 13 s | 3.3 to 5.3 s |
  | A cut of 1 s | Not at all |
  | A cut of 5 to 25 s | From at most 2.7 s into it, until 3.3 to 5.8 s after it |
  | A restart, with an old, empty or damaged folder | 3.2 to 5.3 s |
  | The same with half of the clients' clocks up to 130 s wrong, at 1,000 tx/s | 35 s, and 17 s after a partition |

  What a liar can do follows from the rules, and [the threat model](../docs/threat-model.md) lists it. An outbound peer that claims and delivers nothing makes each return last 30 s for `/readyz`, and stops denials of
  older stamps for a `ttl`, even if it leaves. With one valid old transaction in 30 s it holds `/readyz` as long. An inbound peer that delivers nothing changes no answer of a node that has caught up.
- **Failed attempts:**
  - Knowing a backlog by counts alone. After an even split both sides hold as many, and real nodes stayed ready through a heal of 300,000. A thousand old ones a second from one peer now count too.
  - One list of open ranges for pauses and absences. A hundred simulated nodes that stood still for 250 ms every few seconds never became whole.
  - Believing any peer that doubles a node's history. One stranger could then have taken a young network out of service.
  - Comparing every second while a backlog is still coming. On a line of 160 kbit/s that doubled the fingerprints, and a heal took 760 to 870 s in place of 620.
- **Attacked:** with stories, and with the simulator under churn, long paths, wrong clocks and liars. Five holes were found and closed; `protocol: hearsay.rs` has their tests.
  - A debt was a count, so other transactions met it. A wiped node denied what a holder from the smaller side of a partition had begun to deliver. A debt now also keeps up to 32 samples, which must all come.
    Ranges that are later than any sample are its *outline*, which only the very same transactions meet (`nor_is_what_it_has_shown_only_by_a_count`, `nor_is_a_range_met_by_just_as_many_or_by_what_the_node_had_already`).
    That costs denials until expiry if a peer that was behind, and had nothing of the flood, leaves for good before it has described its last slices. `/readyz` waits 30 s.
    Demanding the same of every range would cost that whenever a peer leaves a catch-up for good while clients' clocks are wrong, since a hash cannot tell a subset from another set.
  - Nodes that waited for a holder through one peer took themselves for whole while that peer restarted. Its last doubt now counts for 10 s.
    Doing that for every peer that left was tried first, and kept 400 nodes under churn in doubt for good.
  - A first debt was recorded up to 500 ms late. Each peer's is now recorded with the answer that shows it, and a save that has to wait for another begins at the next tick.
    A crash within that one sync still loses it, like a crash just before the answer. Saving first that a peer was asked would not help: nothing but a timeout could end such a debt.
  - A node whose only sources were full, or were fetching a backlog, went on denying. It now refuses to, once they deliver or have no slot to offer. It tells its peers so, by the message Unfed, which reaches 16 links (`nor_do_those_further_behind_it_and_a_ring_of_them_does_not_keep_that_up`).
  - With round trips of 1.3 s no node was ever ready. The lease now counts from when the answer left, and pings leave earlier. That is tested up to 1.5 s.
  - Nothing flapped when idle, at 7,000 tx/s, with round trips of up to 900 ms, or with every client's clock wrong. 400 nodes that lost power together under churn were whole again in about 30 s.
  - Costs that remain: while all nodes of a small network are catching up, one stranger stops their denials. Among three, that took 30 s if it sent nothing, and 63 s if it only kept its link alive. If it refuses to compare, or says that it is
    catching up, it lasts as long as it stays, since an only holder may do just the same (`a_stranger_that_will_not_compare_costs_nodes_that_start_together_only_their_denials_and_only_while_it_stays`). A lying outbound peer can do so until expiry.
    With a fault every 2.5 s among 50 nodes, and wrong clocks at clients and nodes, a return took up to 82 s. A late stamp in the flood looks like a payment that a fault held up,
    so it puts the last look off until the timeout, which each further absence, or delivery of something open, starts again. Among 20 nodes in a story, with a restart every 6 s, a return took 3 s with right clocks,
    5 to 32 s with 5% of them up to 90 s wrong, and 30 to 32 s with half.
    In `churn.toml` on 16 simulated nodes whose clocks are up to 14 s wrong, seed 2, the faults began before any node was whole, and then no node was vouched for in all its five minutes.
    A debt of a peer that was no longer linked then kept one node unready for the last 46 s of the run. With clocks that jump every 20 s, five were. No answer was wrong in ten such runs.
- **Attacked again:** Real nodes of 0.1.0 and of this version ran together under load, through upgrades, a downgrade, pauses, wipes and a common crash. None of this version denied anything, and all ended with one digest.
  An inbound peer's Unfed counts for nothing, and no ring keeps the number up. [Two holes](bug-W23-full-node-forgets.md) were in what a full node owes.
- **Debts that were met by others, or lost:** [no longer end in a denial](bug-W33-debts-met-by-others.md).
- **Still open:**
  - A node with [unproven stamps](bug-W33-debts-met-by-others.md) denies none of them, but is whole. So it gives digests and listings, and its peers, which never heard from the holder, deny. `nor_is_a_pool_without_it_passed_off_as_whole` is expected to fail.
    Demanding the same hash of every range before it is whole was tried. `a_peer_that_held_the_same_as_the_others_or_was_in_their_flood_may_leave_at_any_moment` then fails: among late stamps, an
    ordinary departure leaves the node in doubt until expiry. No node can tell the two cases apart: once it holds a few dozen more than the peer did, some subset of them has any hash of 32 bits.
  - What is denied behind a full peer is [W35](bug-W35-denied-behind-a-full-peer.md).
