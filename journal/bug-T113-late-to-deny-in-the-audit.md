# T113: nodes are unready for longer than five trials of the audit allow

- **State:** open. Nothing is lost or denied.
- **Found by:** The audit, on crowded processors.
- **How it showed:** In `doubt`, a node stayed unready for 14 to 23 s after the only holder was back, where 10 are allowed, in every run. `9969ad98` passed once, and `4adbed13` failed once. In `discovery` and `netgroups` a node refused listings for over 30 s after a heal. In `nicked` and `payees` nodes said `not_ready` without an allowed cause. Those four ran once each.
- **Cause:** Not traced. They may have several.
- **Tried:** Nothing.
- **Test:** Those trials, which CI does not run.
