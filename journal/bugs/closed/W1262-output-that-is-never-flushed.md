# W1262: `pay --print` exited with 0 having written nothing

- **State:** fixed.
- **Found by:** trying the release as a new user would.
- **How it showed:** On a full disk, 18 of 48 runs exited with 0 and said nothing.
- **Cause:** Standard output was never flushed, so the failure to write what follows the last byte 0x0a was lost. A closed pipe counted as success.
- **Fix:** Every command flushes. Where the output is all that a command has made, as for `pay --print`, `revoke --print-for` and `grant`, a closed pipe is a failure too.
- **Test:** The cases `pay_print_exits_0_having_written_nothing` and `commands_tell_what_became_of_a_payment`.
