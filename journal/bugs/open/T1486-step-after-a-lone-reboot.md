# T1486: a wrong step after a lone reboot hides the pool

- **Kind:** `not_ready` without need
- **Summary:** If the clock of a rebooted network of one is wrongly stepped ahead before its time service speaks, its living payments get 503 until the clock is put right.
- **State:** open. Nothing is deleted. 0.3.0 serves them. It came with the cure of W1554.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **Cause:** By reading. `note_setting` drops the earlier settings at any step.
- **Tried:** `c9c695e6` dropped them only once the clock was synchronised, and the case passed. But a machine that boots with a stale clock, and is stepped right by something that is no time service, reads the same. It then served what had expired, where it gives 503. That is a wrong answer in place of a refusal, so it was taken back.
- **Test:** The case `step_after_a_lone_reboot_hides_the_pool`.
