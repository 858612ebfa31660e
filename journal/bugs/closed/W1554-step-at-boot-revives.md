# W1554: a lone node served what two synchronised clocks called expired

- **State:** fixed.
- **Found by:** a test of the operator's tools, which tried to break the argument of [W265](../open/W265-lone-reboot-serves-the-expired.md).
- **How it showed:** A time service vouched for the stamp and for the present. The machine had booted with a stale clock that the service then stepped, or had booted twice, and the payment was served for another lifetime.
- **Cause:** The time that the machine came up with counted as a setting by which the node might have accepted, though it had not.
- **Fix:** The record says that the last OK was by a synchronised clock. Until the next OK, or the service's next word, neither a reboot nor a step leaves a setting behind. What that hides gets 503 until the service has spoken.
- **Test:** The case `lone_node_serves_what_two_synchronised_clocks_call_expired` (also `--twice`), and `so_it_does_whatever_the_clock_shows_until_the_service_speaks_unless_it_accepts_by_that`. The case as it was reported lost its time service at the reboot, by mistake. It passes so too, with 503.
- **Cost:** A line in `state`. One OK by the stale clock brings W265 back, since that payment's life must not be shortened.
