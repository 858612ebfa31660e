# H111: SIGHUP just after a start ends the node

- **State.** Fixed from the first line of the program on, and open before that.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Death by the signal, with no log, up to 8 ms after the start. systemd takes that for a clean stop.
- **Cause.** The node caught the signal only once it had read all its files.
- **Fix.** It catches it before it reads any. No program can cover the time between `exec` and its first instruction, so the unit has `RestartForceExitStatus=SIGHUP`. That has not been run under systemd.
- **Test.** `sighup_does_not_end_a_node_that_is_still_reading_its_files_and_every_failed_reload_says_why`. The case `reload_just_after_a_start_kills_the_node` also signals with no delay at all, and is expected to fail.
- **Cost.** None.
