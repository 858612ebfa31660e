# W1503: nodes that start afresh together deny their pools

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** Three nodes moved their pools aside at once, or started without their volumes. All were ready, and gave 404 and a digest of nothing until the import.
- **Cause:** An earlier pool mattered only for what the pledge still had. For the rest each node relied on its peers, which had lost the same.
- **Fix:** A pool that has been replaced is a loss without IDs. It is in doubt until the node has covered a replica that has no such doubt itself, or the earlier pool or its mark is removed. So one import ends it for all. See [the decision](../../decisions/losses-without-ids.md).
- **Test:** The cases `nodes_that_start_afresh_together_deny_their_pools` and `doubt_about_a_loss_without_ids_has_a_way_out`, and `a_pool_that_was_moved_aside_is_in_doubt_until_a_replica_is_covered_or_the_operator_gives_it_up`.
- **Cost:** A node that starts afresh, and meets none of its earlier peers, refuses until the operator removes the old pool, as a network of one does.
