# T206: names that time out starved a pin's look-up

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Beside eight seeds whose name server was silent, a pin from `/etc/hosts` took 37 s to over a minute. Three strangers that introduced such names did the same.
- **Cause.** All names shared two threads, and a dial loses its place in their queue after 2.5 s.
- **Fix.** Each name of a pin or a seed, up to 128, has a thread of its own for one look-up at a time.
- **Test.** `a_pin_is_looked_up_while_other_names_have_taken_all_shared_threads`, and the cases `strangers_names_starve_a_pin` and `pin_by_name_starves_behind_dead_names`. The last once passed by chance without the fix.
- **Cost.** Up to 128 threads that wait while name servers are silent.
