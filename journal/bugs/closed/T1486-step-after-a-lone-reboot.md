# T1486: a wrong step after a lone reboot hides the pool

- **State:** fixed. No release had it.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** The clock of a rebooted network of one was wrongly stepped ahead before its time service had spoken. Its living payments got 503 until the clock was put right.
- **Cause:** The cure of [W1554](W1554-step-at-boot-revives.md) dropped the time that the machine came up with at any step.
- **Fix:** It is dropped once the service speaks.
- **Test:** The case `step_after_a_lone_reboot_hides_the_pool`, and `but_a_step_before_the_service_speaks_shortens_no_life`.
- **Cost:** A machine that boots with a stale clock, and is stepped by something that is no time service, reads the same. It serves what has expired, as in [W265](../open/W265-lone-reboot-serves-the-expired.md), where it gave 503.
