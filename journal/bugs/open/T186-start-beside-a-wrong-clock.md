# T186: a network that starts beside one wrong clock never catches up

- **Kind:** `not_ready` without need
- **Summary:** Nodes can refuse 404s and digests for as long as one listener's clock is a `ttl` behind: after a restart among them, or if all start together and it has a peer that they lack.
- **State:** open only if that clock is nearly a `ttl` behind, or more, and either its node has a peer that the others lack, or one of them restarts. Or if it is ahead with only half of its peers against it. It ends when that clock is put right, or its node is stopped.
- **Found by:** testing of answers.
- **How it showed:** Six listeners started together, one of them an hour behind. The other five turned ready after 30 s, and never gave a 404 or a digest.
- **Cause:** A node with a refuted clock began its catch-up anew at each tick, so it told its peers for ever that it had yet to cover another. While no node is whole, each waits for such a peer.
- **Fix:** It begins anew only when the refutation begins or ends, so long as it takes all living stamps (`read_clocks` in `relay/mod.rs`). It still never counts as caught up, and vouches for nobody.
- **Test:** The case `start_beside_one_wrong_clock_never_ends`, and `protocol: nodes_that_start_together_beside_any_other_wrong_clock_come_to_answer`.
- **Failed attempt:** The same for every wrong clock. One that is a `ttl` behind can take nothing that is new, so it passes for having covered all its peers at once. `and_deny_nothing_that_lies_at_or_behind_that_node` then showed
  four wiped nodes that called themselves complete, without the 1,000 payments of a holder that only that node knew. They did so 4 s after their start.
  Both before this fix and with it they do so after 20 s, for a reason that was not traced. That holder is as if beyond a partition, since such a node carries nothing.
- **On the way:** With this fix, seed 1 of the story `tumult` failed. Over 48 runs that story failed once with it and four times without. The four that were traced were [T198](../closed/T198-wait-outlasts-a-wrong-clock.md), which was fixed first.
- **Cost:** None.

## A clock that is a lifetime behind

Such a node can take nothing new, just like a full one. So it now names its other peers as that does (`readiness/bypass.rs`). A node that is linked to all of those does not wait for its doubt, and still covers what it holds.
The holder of the failed attempt is not among the others' peers, so they go on waiting there.

- **Test:** `nodes_that_start_together_beside_a_clock_that_is_a_lifetime_behind_should_come_to_answer`, which was expected to fail, `and_deny_nothing_that_only_that_node_holds`, and the case `start_beside_a_clock_a_lifetime_behind_never_ends`.
  `so_should_they_if_that_node_has_a_peer_of_its_own` is expected to fail.
- **Not built:** The same for a clock that is ahead and hides living stamps. Its peers would cover it without what it hides.
- **Cost:** One Sources on each of that node's links.

## After a restart

Testing of that fix found another form, which `58c51d32` has too. In a mesh of four under load, one restart of any node ends the others' 404s and digests. The case `restart_beside_a_clock_a_lifetime_behind_ends_denials` is expected to fail.
By reading, the node with that clock can settle no debt, and does not take a debtor for back, so it tells of a caveat for good. A full node leaves out the debtors that are back. A trace bears that out: it keeps three gaps for good, and every peer is mute to it.
To do the same here was not tried, since it is not safe by itself: a full node forwards questions to those debtors, and this one cannot. Only a node that bypasses it could ignore such a caveat. The case still failed in two runs of two.
