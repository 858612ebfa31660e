# W2029: a newcomer vouches for a damaged pool that is then replaced

- **State:** fixed.
- **Found by:** a test of the core's promises.
- **How it showed:** A node had lost a payment to damage, and refused to deny it. A new peer got all the others. After starting afresh, both gave 404.
- **Cause:** The newcomer was confirmed by agreeing with a pool that lacked something, and the list of losses left with that pool.
- **Fix:** No peer becomes confirmed while the pool has a loss. What a pool that is aside lists as lost must be back too.
- **Test:** The case `newcomer_vouches_for_a_damaged_pool_that_is_replaced`, also with `--removed`, and `starting_afresh_forgets_what_damage_has_taken`, from a test of the operator's tools.
