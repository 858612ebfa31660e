# W2028: a backup in the folder hides a vanished pool

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** An older backup was unpacked into the folder before the start, and later imported and removed. Nothing was logged, and what came after the backup was denied.
- **Cause:** W1222's check of how far the other pool reaches was made only for a rollback. A new tag is noticed before the pledge has been read.
- **Fix:** The pledge's audit makes that check for a new tag too.
- **Test:** The case `unpacked_backup_hides_a_vanished_pool`.
