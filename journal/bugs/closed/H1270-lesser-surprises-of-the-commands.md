# H1270: lesser surprises of the commands

- **State:** fixed.
- **Found by:** trying the release as a new user would, and a test of the operator's tools.
- **How it showed:** The runbook's `forget gaps --of` failed for a stopped node. A secret key given to `--sponsor` was repeated in the error. `grant` renewed a revoked key without a word. `watch --format lines` printed revocations as binary, and a final line end as U+FFFD. `--sponsor a,b` and `digest --to now` were refused. `submit` on a network with an owner did not point to `pay`.
- **Cause:** Each command had its own parser or message.
- **Fix:** Each does what the others do. `grant` only warns, since a sound sponsor may have been retired by `revoke --from`.
- **Test:** The cases `commands_tell_what_became_of_a_payment` and `only_the_holders_own_folder_ends_its_gap`.
