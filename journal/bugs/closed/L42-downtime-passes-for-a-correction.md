# L42: a downtime passed for a correction of a clock that was behind

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A node whose peers had refuted its clock was down for about as long as that was behind. It then accepted by it, and the payments expired early. It is [W9](W9-refuted-clock-forgotten.md) again.
- **Cause:** All movement of the wall clock between two runs counted as a step towards the peers' time.
- **Fix:** All evidence is kept in `expiry` with the machine's uptime, and is carried forward by that. After a reboot, a clock that has moved forward is taken to be as wrong as before. `clock-steps` is read once, and removed.
- **Test:** The cases `downtime_passes_for_a_correction_of_the_clock` and `downtime_passes_for_a_clock_put_right`, and `protocol: a_reboot_does_not_forget_that_peers_refuted_the_clock`.
- **Cost:** A clock that is put forward by less than a lifetime across a reboot stays refuted until peers speak, so `a_restart_does_not_forget_that_peers_refuted_the_clock` is expected to fail. `expiry` has a new form, and is synced with its copy at the start and every 30 s, or every second while the clock is refuted.
