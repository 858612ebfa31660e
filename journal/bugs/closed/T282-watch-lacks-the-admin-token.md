# T282: the runbook's look for damage ended in 401 at a node with only customers

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Its last line, `tidewire watch`, was refused.
- **Cause:** `watch` is a client's command, and sends only the API token. Such a node has none.
- **Fix:** The runbook's commands pass the admin token to it, if the settings name one. The advice of `verify` had the same mistake at any node with a token, since it gave a bare `curl`. It now names `watch`.
- **Failed attempt:** `0ca19b0b` had `watch` first ask the node whether it wants a token. That caused [W360](W360-probe-makes-watch-skip.md), and took a slow node for one that wants none. So it was taken back.
- **Test:** The case `runbook_cannot_mend_at_a_node_with_only_customers`, which now takes its commands from the runbook. It fails with the old ones.
- **Cost:** One more line.
