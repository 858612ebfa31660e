# T206: names that time out starve a pin's look-up

- **State.** Open.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Beside eight seeds whose name server was silent, a pin from `/etc/hosts` took 37 s to over a minute. Three strangers that introduce such names do the same.
- **Cause.** All names share two threads, and a dial loses its place in their queue after 2.5 s.
- **Fix.** None has been tried. Pins need threads of their own, with one look-up for each name at a time, and the links' code does not know which dial is a pin's.
- **Test.** The cases `pin_by_name_starves_behind_dead_names` and `strangers_names_starve_a_pin` are expected to fail.
