# H111: SIGHUP in the first milliseconds ends the node

- **State.** Fixed: `tidewire reload` sends no signal, and the unit holds SIGHUP back. No program can outlast a signal that comes before its first instruction.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Death by the signal, with no log, up to 8 ms after the start. systemd takes that for a clean stop.
- **Cause.** The node caught the signal only once it had read all its files. And under `Type=exec`, systemd sends a reload as soon as the program has been executed.
- **Fix.** The node catches it before it reads any, and then tells systemd so. The unit has `Type=notify`, under which a start ends only then. That has been tested with a socket in systemd's place, and not under systemd.
  For everybody else, `tidewire reload` waits for [the control socket](../../decisions/own-admin-token.md), and prints the node's answer.
- **Test.** `systemd_holds_a_reload_back_until_the_node_can_take_it` and `sighup_does_not_end_a_node_that_is_still_reading_its_files_and_every_failed_reload_says_why`.
  The case `reload_just_after_a_start_kills_the_node` runs the command with no delay at all.
- **Failed attempts.** To catch the signal early cannot be enough. A static C program that ignores it in its first line died in 81 of 100 such starts. `RestartForceExitStatus=SIGHUP` only brought the node back after 5 s.
- **Cost.** One small dependency. The unit does not fit an earlier release, which never reports.
