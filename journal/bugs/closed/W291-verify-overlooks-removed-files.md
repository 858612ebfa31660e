# W291: `verify` called a folder sound whose `state` or bans were gone

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** It exited with 0, and the next start logged the loss. A damaged key file passed too.
- **Cause:** It passed any file that was absent, and was not told of the key file.
- **Fix:** It asks the start's own `Copies::read`, reports a copy that is there without its file, and checks `key-file`.
- **Test:** The case `verify_overlooks_removed_small_files`; `what_a_start_would_miss_is_damage`, `verify_checks_the_key_file_too`.
- **Cost:** None.
