# W179: followers got no `overdue` when payments expired that their node knew it lacked

- **State:** fixed for a holder that has left, and open for one that stays.
- **Found by:** the attack on [W167](bug-W167-checkpoint-of-a-cut-off-node.md).
- **How it showed:** A holder died while a node that has another peer was fetching its 3,000 payments. Followers had 112. They were told `partial` until those expired, and nothing after.
- **Cause:** Checkpoints are dated by whether the node has caught up, which ignores unproven stamps.
- **Fix:** When a range of stamps expires that a departed peer has left owed or unproven, the node tells every follower whose checkpoint is older (`readiness/unpaid.rs`). A debt counts once it is 10 s old, since the oldest stamps of any two pools differ.
  The node keeps that in memory, so a follower hears it only from that node and in that run. It has been told `partial` until then.
- **Test:** The case `no_overdue_for_what_was_owed`; `node: so_is_one_whose_node_never_got_what_a_peer_had_shown_and_that_has_expired`.
- **Cost:** After [T33](bug-T33-unproven-for-a-lifetime.md) followers are warned too, though nothing is missing. The node cannot tell the two apart.
- **Still open:** What a linked peer has shown can expire on its way, as when a cut heals late over a thin line. The case `no_overdue_while_the_holder_stays` is expected to fail.
  Nothing was tried. The same rule for linked peers would also warn in each catch-up on a pool that is expiring, and at a liar's word, so it needs a test of which follower lacks those stamps.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](testing.md) has the finds.
