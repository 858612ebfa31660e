# W179: followers got no `overdue` when payments expired that their node knew it lacked

- **State:** fixed.
- **Found by:** the attack on [W167](W167-checkpoint-of-a-cut-off-node.md).
- **How it showed:** A holder died while a node that has another peer was fetching its 3,000 payments. Followers had 112. They were told `partial` until those expired, and nothing after.
- **Cause:** Checkpoints are dated by whether the node has caught up, which ignores unproven stamps.
- **Fix:** When a range of stamps expires that a departed peer has left owed or unproven, the node tells every follower whose checkpoint is older (`readiness/unpaid.rs`). A debt counts once it is 10 s old, since the oldest stamps of any two pools differ.
  The node keeps that in memory, so a follower hears it only from that node and in that run. It has been told `partial` until then.
- **Test:** The case `no_overdue_for_what_was_owed`; `node: so_is_one_whose_node_never_got_what_a_peer_had_shown_and_that_has_expired`.
- **Cost:** After [T33](T33-unproven-for-a-lifetime.md) followers are warned too, though nothing is missing. The node cannot tell the two apart.
- **A holder that stays:** What a linked peer has shown could expire on its way, as when a cut heals late over a thin line. Now a claim that reaches the edge of expiry with more than the node holds counts too (`pulls/unmet.rs`), if its peer is outbound or has ever brought something.
  An earlier trial looked only while pulling, and so missed full nodes. A ferry makes no claims, so the node beyond it warns if it is brought something with under 10 s to live.
  The case `no_overdue_while_the_holder_stays` and the stories in `overdue.rs` failed before. Followers of a node that is catching up on an expiring pool, or has a lying peer, can be warned in vain.
- **Not built:** A node is not told what expired before it reached any of its peers, or of which a ferry brought nothing in time. It never knew of those, as beyond a partition.
  Passing such claims on as offers needs no new message, but would let one stranger warn every follower of the network, and would leave debts at peers whose clocks are behind.
- **Attacked:** The first fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
