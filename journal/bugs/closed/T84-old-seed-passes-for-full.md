# T84: a seed of 0.1.0 that merely had all its downstream peers passed for full

- **State.** Fixed. It came with a fix of [W35](W35-denied-behind-a-full-peer.md), and was in no release.
- **Found by** an attack on that fix.
- **How it showed.** A node beside such a seed accepted one payment every 3 s, each stamped 3 s late. It refused all 404s and digests for 58 to 79% of the time.
- **Cause.** One echo with no slots and an empty newest zone was enough, though the payment was only on its way.
- **Fix.** Every echo has to show that for 3 s (`repair/ferrying.rs`).
- **Test.** `uncrossed::one_that_merely_has_all_its_downstream_peers_leaves_no_stamp_unproven`; `audit/cases/old_seed_without_a_slot_passes_for_full.py`.
- **Cost.** A full peer of 0.1.0 is noticed 3 s later, and only while the node's own side takes a payment about every 2 s.
