# T214: the sixth failed reload in a minute did not say why

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** No line was logged, even at `debug`, though a token that was to be revoked stayed in force.
- **Cause.** Each place in the code had one rate limit, whatever the level.
- **Fix.** What a reload says is exempt, and so is everything at `debug`.
- **Test.** `sighup_does_not_end_a_node_that_is_still_reading_its_files_and_every_failed_reload_says_why`, and the case `sixth_failed_reload_does_not_say_why`.
- **Cost.** None.
