# W1221: a rollback was not marked once the last OK had expired

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** The last OK was for an old payment from a backup. Once that had expired, the pool could go back without the younger ones before it, and the import that retired the node said `Complete`.
- **Cause:** Only the last transaction with an OK was a witness of how far the log had reached.
- **Fix:** So is the last that is still listed.
- **Test:** The case `rollback_after_a_restore_is_not_marked`.
