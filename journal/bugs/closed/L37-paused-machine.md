# L37: after a pause of its machine, a node accepted by a clock that its peer called far behind

- **State:** fixed.
- **Found by:** testing from outside. It was reproduced on `9969ad98` without a virtual machine: the case stops the process, and `halted_clocks.c` halts all its clocks meanwhile.
- **How it showed:** 15 s after it had linked again, a node that had been paused for longer than a lifetime was ready, and accepted. With its clock put right, those payments were at no node.
- **Cause:** Votes that had once confirmed a clock counted for a lifetime, unless it was stepped. So a peer's old vote outweighed its own present one. A pause of the machine shows no step.
- **Fix:** [The one rule](../../decisions/trusting-the-clock.md#one-range-of-times). A vote for a clock counts only while that peer still says so, and one against it counts at once.
- **Test:** The case `paused_machine_accepts_by_a_refuted_clock`, and `protocol: a_peer_that_has_confirmed_a_clock_refutes_it_once_its_own_is_put_right`.
- **Cost:** A node whose only peers are wrong is `busy`: see [T13](T13-one-netgroup-is-outvoted.md). Between the end of the pause and its first link a node has no evidence, as in [L10](../open/L10-one-wrong-clock.md).
