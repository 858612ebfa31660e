# W1482: a second reboot makes dead letters of delivered payments

- **State:** fixed as far as the node has evidence. The rest is [W1801](../open/W1801-newcomer-after-a-second-reboot.md).
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** A network without a time service rebooted with half of a node's peers away, and then rebooted again. All 101 payments that had expired in between were filed, though they had been delivered.
- **Cause:** Hearsay confirms nothing, so the downtime passed for a leap of the clock, and what a leap cuts short is filed whatever its receipts.
- **Fix:** That waits until the node is told the time, or meets a peer that is no replica and came too late for those stamps. Until then no peer has missed anything by the leap. See [the decision](../../decisions/false-letters.md).
- **Test:** The case `second_reboot_makes_dead_letters_of_delivered_payments`, and `a_newcomer_has_missed_what_had_expired_when_it_came_and_a_replica_that_is_back_has_not_also_after_a_restart`.
- **Cost:** In that state true letters wait too, until their life has ended by the node's running time. A pool that is four fifths full files at once.
