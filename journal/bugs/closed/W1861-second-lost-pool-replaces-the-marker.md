# W1861: a second lost pool replaces the marker of the first

- **State:** fixed. It was the rest of [W1483](W1483-peer-without-its-pool-vouches.md).
- **Found by:** a test of the changes to the pledge and to replicas.
- **How it showed:** A node had its old pool aside, and its only peer had lost and given up its own. One new payment came, and the node started afresh once more. It then denied what the first pool held.
- **Cause:** The last payment of the second pool took the place of the first one's marker. The peer had that, and so vouched for both.
- **Fix:** A marker that is still awaited stays.
- **Test:** The case `second_lost_pool_replaces_the_marker_of_the_first`, and `the_last_of_one_lost_pool_does_not_stand_for_another`.
- **What it brought:** [W2020](W2020-one-marker-for-two-pools.md).
