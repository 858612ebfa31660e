# N58: a payment with 65 parents never reached the legacy network

- **State:** fixed. It was left of [N49](bug-N49-legacy-payment-does-not-fit.md).
- **Found by:** testing of the clients.
- **How it showed:** The bridge's node admitted it before the parent that its envelope could not name. The legacy node dropped it, and all its descendants.
- **Cause:** The bridge sent each payment once, in the order of admission.
- **Fix:** One whose envelope is full is sent again after each parent that was not known yet. Its descendants are sent again once it has come back from the legacy node (`bridge/src/early.rs`).
- **Test:** The case `bridge_sends_a_child_before_its_unnamed_parent`; `one_that_comes_before_a_parent_that_it_could_not_name_reaches_the_legacy_node_with_its_descendants`.
- **Cost:** A request for each payment that is sent again.
