# T195: the first node that was upgraded could not go back

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The import into a node of `c1710f9c` said `the node's release has no imports`.
- **Cause:** It needed `/v1/imports`.
- **Fix:** Without that it submits batches. A repeat is accepted however old it is, once it is synced.
- **Test:** The case `first_upgraded_node_cannot_go_back`. Since 0.3.0 the node must run 0.2.1 or later.
- **Cost:** The whole pool is sent. What the older node lacks, and is over two minutes old, gives status 1 until peers have fetched it.
