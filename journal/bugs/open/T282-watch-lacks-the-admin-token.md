# T282: the runbook's look for damage ends in 401 at a node with only customers

- **State:** open.
- **Found by:** testing of the operator's tools.
- **How it showed:** Its last line, `tidewire watch`, was refused.
- **Cause:** T212 had taught only `status` to use the admin token there.
- **Failed attempts:** `0ca19b0b` first asked the node whether it wants a token. That caused [W360](../closed/W360-probe-makes-watch-skip.md), and took a slow node for one that wants none. So it was taken back.
- **What is left:** To send the admin token only after a 401, within the follower.
- **Test:** The case `runbook_cannot_mend_at_a_node_with_only_customers` is expected to fail.
