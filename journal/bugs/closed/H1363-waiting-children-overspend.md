# H1363: waiting children, and a peer's orphans, overspent a budget thousands of times

- **State:** fixed.
- **Found by:** tests of networks with an owner, and of a node at its limits.
- **How it showed:** A thief had 16,000 payments with one voucher wait for a parent, and then sent that. The pool kept them all, in a slice whose budget is six. So it did 12,000 orphans from a peer.
- **Cause:** One step released them all. The lookout saw the overlap at the second, but the driver acts on that only after the step.
- **Fix:** No child or orphan is released while the pool *may be overspent*: the lookout has an overlap that has not been acted on, or over 512 KiB in slices that wait for an audit. A child whose wait ends just then gets `busy`.
- **Test:** `children_that_have_waited_are_admitted_no_further_than_their_first_overlap`, and the cases `waiting_children_overspend_a_budget` and `peers_orphans_overspend_a_budget`. The pool now keeps two in each.
- **Cost:** Waiting children may be held up by an audit, which takes about 5 ms.
