# W349: a node whose pool has vanished denies what only that held

- **State:** fixed for a network of one. Open for a node with peers, which now logs an error.
- **Found by:** testing of the operator's tools.
- **How it showed:** A node accepted a payment while its peer was down. At its next start `pool` was empty, as when its volume is not mounted. It logged nothing, and gave 404.
- **Cause:** An empty pool took the place of any other without a word.
- **Fix:** The node logs an error, and leaves the file `pool-has-vanished`. A network of one treats that as a pool that is [set aside](../closed/W348-lone-node-denies-while-starting-afresh.md).
- **Test:** The case `vanished_pool_goes_unnoticed`. `vanished_pool_is_denied_beside_a_peer` is expected to fail.
- **Not built:** The same doubt at a node with peers, which would stop its 404s for a lifetime after every lost disk. To refuse to start, since a node is promised to come back from an empty disk.
- **What is left:** `state` has the slice and four bytes of each submission that no peer had confirmed half a second earlier. Those that the pool lacks could stop just their own 404s.
- **Cost:** A network of one whose pool is wiped on purpose refuses those stamps until that file is removed.
