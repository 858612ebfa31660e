# W308: `peers --api A ban X --api B` skipped A

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** It exited with 0, and only B had the ban.
- **Cause.** The flags are global, and clap lets the later list replace the earlier.
- **Fix.** The command refuses nodes on both sides of its action, and does nothing.
- **Test.** `nodes_that_are_named_on_both_sides_of_an_action_are_not_half_forgotten`, and the case `ban_skips_the_nodes_named_before_it`.
- **Cost.** None.
