# W2020: the marker of a first lost pool stands for the second

- **State:** fixed.
- **Found by:** a reading of the fix of [W1861](W1861-second-lost-pool-replaces-the-marker.md), which had brought it.
- **How it showed:** A node had two pools aside, and its only peer had given up both of its own. Once the first was imported, the node gave 404 for the second's payment.
- **Cause:** There was room for one marker, and that fix kept the older.
- **Fix:** Every marker that is not back is awaited. One is also taken from the present pool while others are in doubt.
- **Test:** The case `first_lost_pools_marker_stands_for_the_second`, and `the_last_of_one_lost_pool_does_not_stand_for_another`.
