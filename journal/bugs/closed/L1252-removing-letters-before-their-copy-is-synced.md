# L1252: `dead-letters --remove` deleted the letters before their copy was on the disk

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** After the runbook's `--remove >returned` and a modelled loss of power, all 20 letters were nowhere. That line also overwrote the `returned` of an earlier day.
- **Cause:** The command only flushed its output. The running node then synced the folder, which made the deletion last.
- **Fix:** It syncs its output and the folder of that, if it is a file, and deletes nothing if that fails. The runbook appends.
- **Test:** The case `removing_dead_letters_does_not_sync_their_copy`.
- **Not fixed:** What goes into a pipe cannot be synced. Refusing pipes would break every program that reads the output, so the guide to Kubernetes prints, syncs and only then removes.
