# T282: the runbook's look for damage ended in 401 at a node with only customers

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Its last line, `tidewire watch`, was refused.
- **Cause:** T212 had taught only `status` to use the admin token there.
- **Fix:** `watch` uses it too, if it has no other token, and its single node asks for one.
- **Test:** The case `runbook_cannot_mend_at_a_node_with_only_customers`.
- **Cost:** One more request under such settings.
