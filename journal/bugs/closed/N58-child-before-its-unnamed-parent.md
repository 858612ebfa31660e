# N58: a payment with 65 parents never reached the legacy network

- **State:** fixed. It was left of [N49](N49-legacy-payment-does-not-fit.md).
- **Found by:** testing of the clients.
- **How it showed:** The bridge's node admitted it before the parent that its envelope could not name. The legacy node dropped it, and all its descendants.
- **Cause:** The bridge sent each payment once, in the order of admission.
- **Fix:** If its envelope is full, the bridge notes the parents that it does not know yet. Once the legacy node has one, all from that payment on is listed and sent again, beside the usual work (`bridge/src/early.rs`).
- **Failed attempt:** Fetching each descendant again by a request of its own. That never caught up with a large family, and one failed request lost it.
- **Test:** The cases `bridge_sends_a_child_before_its_unnamed_parent`, `early_child_never_crosses` and `early_family_falls_behind_for_good`; `one_that_comes_before_a_parent_that_it_could_not_name_reaches_the_legacy_node_with_its_descendants`.
- **Cost:** Repeats on the legacy link. The node must be ready, since only then does the bridge read that link.
