# W1452: a void never reached a node whose clock was ahead when it linked

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** Two nodes that were 40 days ahead joined a network, and were put right. They accepted a revoked grant's payments, and answered 404 where their peer said 410.
- **Cause:** Evidence is sent once on each link, and the node dropped what had expired by its own time.
- **Fix:** The node [keeps evidence that it cannot use](../../decisions/keeping-evidence.md), on disk too, and takes it again when its time moves back.
- **Test:** The case `void_never_reaches_a_site_whose_clocks_were_ahead`. `node: a_void_that_has_lapsed_by_a_wrong_clock_comes_back_when_that_is_put_right` is the quick form.
