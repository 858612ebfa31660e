# W67: a step of the clock soon after a reboot was forgotten

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** The clock jumped ahead 20 s after the start. After the next restart the node denied all that it had accepted. It is W58 again.
- **Cause:** The time that hiding went by was saved at once only in a new folder, and never after a step.
- **Fix:** Every run saves its evidence before it answers anyone, and each setting of the clock is part of that.
- **Test:** The case `step_soon_after_a_reboot_is_forgotten`, and `node: a_runs_first_evidence_is_saved_at_once`.
- **Cost:** Two small syncs at the start.
