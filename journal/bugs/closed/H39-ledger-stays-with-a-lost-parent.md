# H39: `ledger.py` never left a node that was cut off and had lost a parent

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Every page was empty and said `more`. The ledger neither moved to its ready node nor ended.
- **Cause:** It judged its node only after a page that had no `more`.
- **Fix:** It judges by every page, [as for W88](W88-follower-stays-with-a-full-node.md). With `--no-follow`, an empty page of a node that has not caught up counts against the patience.
- **Test:** The case `ledger_never_leaves_a_node_that_has_lost_a_parent`, which CI runs.
- **Cost:** None.
