# W1482: a second reboot makes dead letters of delivered payments

- **Kind:** Wrong answers
- **Summary:** If a network without a time service reboots with half of a node's peers away, and that node reboots again, what it had accepted and has expired meanwhile is filed as dead letters, though it was delivered.
- **State:** open, and no fix has been tried. 101 of 101 were filed, and none by 0.3.0. It is the price of [the cure of L1550](../../decisions/hearsay.md), a loss.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **Cause:** By reading. Hearsay confirms nothing, so the downtime passes for a leap of the clock, and what a leap cuts short is filed whatever its receipts.
- **To try:** File those stamps only once a peer that was told, or was missing, turns up with another time.
- **Test:** The case `second_reboot_makes_dead_letters_of_delivered_payments`.
