# H50: with the key in a pipe, SIGHUP disabled the clean stop

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** After a SIGHUP, a node whose `key-file` was a named pipe went on accepting for 15 s after SIGTERM, and handed nothing on.
- **Cause:** A reload checked the key file, and opening a pipe waits for a writer. That was on the thread that also stops the node, as was the reading of the settings, the seeds and the tokens.
- **Fix:** A thread of its own reads and checks all of them. A key in a pipe is read only at the start.
- **Test:** The case `sighup_hangs_on_a_key_in_a_pipe`; `a_file_that_never_answers_a_reload_does_not_hold_up_the_stop` and the next.
- **Cost:** One idle thread.
