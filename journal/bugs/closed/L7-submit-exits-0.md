# L7: `submit` exited with 0 having sent nothing

- **State:** fixed.
- **How it showed:** With no node at its address, up to 1 run in 500 exited with 0 and said nothing.
- **Cause:** A submission that failed at once set a flag before its handle was in the channel. The main thread saw the flag
  and an empty channel, and ended.
- **Fix:** There is no flag. The main thread closes the channel when it reports such a failure, and a submission starts only
  once it has a place in the channel, so each is answered.
- **Test:** `a_submission_that_fails_at_once_is_never_taken_for_done`. Of 5,000 runs on one core, all now exit with 3.
- **Cost:** None.
- **Attacked:** by reading the channel's rule, and with its test under load. No way to exit with 0 was found.
