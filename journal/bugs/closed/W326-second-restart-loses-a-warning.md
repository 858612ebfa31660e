# W326: a second restart lost the warning of a damaged payment that had expired

- **State:** fixed. It was what the fix of [W309](W309-damaged-and-expired-unread.md) left, and `16d6c9c3` has it too.
- **Found by:** testing of the store's fixes.
- **How it showed:** A payment was damaged, and expired while its node was down. The node was started, and restarted cleanly before a follower asked. That got neither the payment nor `overdue`. Without the second restart it was told.
- **Cause:** How far damage reached was only in memory. The folder named each damaged segment, but dropped the number once the log was in order again.
- **Fix:** The last such number stays, in the name of `*.closed-gap`, and a start goes by that and by the open gaps (`store/src/folder/gaps.rs`). A gap is synced before its evidence goes, so this holds after a crash too.
- **Test:** `node: even_if_the_node_has_restarted_since_it_mended_that`, and the case `second_restart_loses_the_warning_of_damage`.
- **Not built:** To enter it among what was cleared away. That would have been a second record of the same loss, with an order of syncs of its own.
- **Cost:** A follower that has yet to pass the damaged segment is warned once in each run of the node. Damage that an earlier release has mended has no number, and warns nobody.
