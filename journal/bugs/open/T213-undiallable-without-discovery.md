# T213: an undiallable listener says nothing if its peers lack discovery

- **State.** Open.
- **Found by.** Testing of the operator's tools.
- **How it showed.** `reachable` was null after 60 s, with no log.
- **Cause.** A node with `--no-discovery` dials nobody back, and with no peer that does there is no verdict.
- **Fix.** None has been tried. That setting promises to dial only seeds and pins, so a dial back would have to be limited to the address that the asker came from, or the listener would have to dial itself.
- **Test.** The case `undiallable_listener_in_a_fixed_topology_says_nothing` is expected to fail.
