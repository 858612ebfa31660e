# W357: a network of one overlooked some replaced pools

- **State:** fixed.
- **Found by:** testing of the fixes for clients and replaced pools.
- **How it showed:** It still gave 404 for its own payments if a backup had taken the place of the pool, if the folder was of 0.1.0, or if a pool vanished while an older one lay aside.
- **Cause:** The fixes of [W348](W348-lone-node-denies-while-starting-afresh.md) and W349 counted only a pool with another tag, in a folder that records a change. And any such pool passed for the last one.
- **Fix:** Every other pool in the folder counts. The last one is known by its tag, or by when it was moved.
- **Test:** The cases `kept_pool_hides_a_vanished_one` and `restored_lone_node_denies_beside_its_pool`.
- **Cost:** A copy of a pool that lies right in a lone node's folder at a start stops its 404s in the same way.
