# W1860: a relay forgets how far its pool had come

- **State:** fixed. 0.3.0 has it, `d505188a` does not, and `e3e79c35` brought it back.
- **Found by:** a test of the changes to the pledge and to syncs.
- **How it showed:** A node that had given no OK in its run lost power, and came back with an older copy of its pool. It did not mark that, and gave 404 for payments that it had called `relayed`. With one bit flipped in place of the older copy, it took the damage for a torn end, since `15f620c4` no longer syncs the watermark for a peer.
- **Cause:** To save a sync a second, a pledge that allowed no OK was synced only once. But its head also names the last payment in the pool, which is all that shows a rollback.
- **Fix:** Every changed head is synced within a second again.
- **Test:** The cases `rollback_at_a_relay_goes_unnoticed_after_a_power_cut` and `damage_at_a_relay_passes_for_a_torn_end_after_a_power_cut`.
- **Cost:** One more sync a second at a node without clients.
