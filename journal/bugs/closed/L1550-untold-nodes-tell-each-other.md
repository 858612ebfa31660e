# L1550: two nodes that nobody had told the time told each other

- **State:** fixed as far as the node has evidence. The rest is in [L10](../open/L10-one-wrong-clock.md).
- **Found by:** a test of the operator's tools, which tried to break the argument of [L10](../open/L10-one-wrong-clock.md).
- **How it showed:** Two nodes on one machine booted with a stale clock and no uplink. Alone each was `busy`, and together they accepted. After a second reboot the payment got 404 everywhere, and was no dead letter.
- **Cause:** Any peer's word counted as being told, and as a confirmation of the clock by which the node accepted.
- **Fix:** A node says when it has not been told itself. Such [hearsay](../../decisions/hearsay.md) is enough only once most former peers are back, or after a minute. In the second case it confirms nothing, so the payment is kept and filed.
- **Test:** The cases `two_untold_nodes_tell_each_other_the_time` (also `--reboot`), `two_untold_nodes_keep_no_letter_once_they_stop_waiting` and `network_that_reboots_as_a_whole_accepts_at_once`, and `clock/tests/telling.rs`.
- **Cost:** Message 94, which only untold nodes send, and a line in `state`. If a network with no time service reboots as a whole, a node that gets back half of its peers or fewer is `busy` for a minute. So is one that joins only such nodes within a lifetime.
