# T704: `get` asked for a void payment for 30 s, and then blamed the nodes

- **State:** fixed.
- **How it showed:** It exited with 3, which tells a script to try again.
- **Cause:** The Rust client took 410 for a passing setback.
- **Fix:** The call ends once every node has said so.
- **Test:** `the_commands_print_a_payments_terms_and_say_at_once_that_it_is_void`.
