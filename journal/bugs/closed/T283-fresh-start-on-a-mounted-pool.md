# T283: starting afresh left the node down where `pool` is a mount point

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Both checks passed, the node was stopped, and `mv` failed.
- **Cause:** No step expected that to fail.
- **Fix:** The steps refuse a mount point, and start the node again if `mv` fails for any other reason.
- **Test:** The case `fresh_start_on_a_mounted_pool_leaves_the_node_down`.
- **Cost:** Such a node has to be retired instead.
