# W1260: `pay` and `revoke` said "not done" of what was accepted

- **State:** fixed.
- **Found by:** trying the release as a new user would, and tests of the clients and of grants.
- **How it showed:** With its output on a full disk, `pay` exited with 1 and named no ID, though the node held the payment. A script that believes that pays again. Into a closed pipe it exited with 0 and no ID. `revoke` called a void that was in force not confirmed, and left its further accounts out of the register.
- **Cause:** Both were written beside `submit`, which had learnt all this, and passed a failure to print on as any other error.
- **Fix:** `pipes/answers.rs` is the one way by which all three print, flush, report and meet signals. `peers` and `forget` had a milder form: a failure to print kept them from their further nodes.
- **Test:** The cases `pay_says_not_done_of_an_accepted_payment` and `commands_tell_what_became_of_a_payment`.
