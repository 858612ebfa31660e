# L50: after a reboot, a node without a peer accepted by a clock that it had seen being set back

- **State:** fixed.
- **Found by:** an attack on the fix of [L37](L37-paused-machine.md) to [L42](L42-downtime-passes-for-a-correction.md).
- **How it showed:** It came up with the right time and accepted by that. Its clock was then set back by less than the downtime, and what it accepted expired early.
- **Cause:** Only the reckoning showed a step back, and after a reboot that lags by the downtime.
- **Fix:** While the reckoning lags, the setting by which the node has last accepted is evidence too. It is kept in the folder, and counts for a lifetime, or until peers confirm the clock.
- **Test:** The case `step_back_after_a_reboot_is_believed`, and `protocol: a_step_back_from_a_time_by_which_it_has_accepted_since_a_reboot_refutes_the_clock_until_peers_confirm_it`.
- **Cost:** A lone node that came up ahead, accepted, and was put right is `busy` for a lifetime. A step before the first OK is still believed, since that is how a time service sets a clock at a boot: see [L10](../open/L10-one-wrong-clock.md).
