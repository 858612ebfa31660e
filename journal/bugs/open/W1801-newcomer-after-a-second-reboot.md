# W1801: a peer that returns after a second reboot makes dead letters of delivered payments

- **Kind:** Wrong answers
- **Summary:** If a network without a time service reboots with half of a node's peers away, and that node reboots again and meets a missing peer or the true time, what it had accepted and has expired meanwhile is filed as dead letters, though its other peers had it.
- **State:** open. It is what is left of [W1482](../closed/W1482-second-reboot-files-delivered-payments.md).
- **Found by:** reading that fix for its limits.
- **Cause:** A site that booted with a stale clock and no uplink, and whose next boot put both right, leaves the same records. There the payments never reached the network, which is the loss L1550. Nothing measures the time between two boots.
- **Test:** The case `newcomer_after_a_second_reboot_makes_dead_letters` is expected to fail.
