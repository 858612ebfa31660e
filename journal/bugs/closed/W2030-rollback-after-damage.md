# W2030: a rollback goes unnoticed after damage to the log's end

- **State:** fixed.
- **Found by:** tests of the operator's tools and of the core's promises, apart.
- **How it showed:** Damage took the last record, and the node was started once. The operator then went back to a snapshot. Nothing was logged, `verify` passed, and 100 accepted payments got 404.
- **Cause:** The pledge forgot its last payment once damage explained its absence, and had no other witness.
- **Fix:** It keeps that. Only a pool that records damage there is excused from having it.
- **Test:** The cases `rollback_after_damage_goes_unnoticed` and `rollback_after_damage_to_the_logs_end_goes_unnoticed`.
