# H66: a listener whose dialler was wiped in the middle of a backlog was never ready again

- **State:** fixed, unless the dialler's machine is also rebooted, or its container or volume replaced, which is [T33](T33-unproven-for-a-lifetime.md).
- **Found by:** a random search on real nodes. `9969ad98` has it too.
- **How it showed:** In a line of five, the first listener's only peer was stopped while it sent a backlog through a cap, and came back with an empty folder. The listener stayed unready, and all others refused digests.
- **Cause:** A dialler's pseudonym comes from its folder. So the listener went on waiting for one that it took to be gone.
- **Fix:** A dialler is known by [where it runs](../../decisions/where-a-node-runs.md).
- **Test:** `protocol: the_debtor_itself_does_with_an_empty_folder`, and the case `wiped_dialler_leaves_its_listener_unready`.
- **Cost:** See there.
