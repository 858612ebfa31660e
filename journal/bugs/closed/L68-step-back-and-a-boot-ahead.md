# L68: a step back and two wrong boots dropped the time by which a node had accepted

- **State:** fixed.
- **Found by:** the attack on the fix of [L61](L61-second-reboot.md).
- **How it showed:** A node without a peer was rebooted and accepted. Its clock was set back by more than `max-clock-error`. One boot then came up an hour ahead, and the next 45 s behind, with a `ttl` of 60. It accepted 100 payments that were gone 30 s later.
- **Cause:** Once the clock was behind that time, the record was aged by the downtime that the wall clock tells of.
- **Fix:** One rule, in `clock/memory.rs`: nothing lapses by such a downtime. Each time that was known stays as a floor, for as much running time as it had left. The same mistake was [L70](L70-boot-drops-a-word.md).
  Two other ways to lose that record are closed too. An OK after a boot that was behind, and put right, replaced it by that boot's time. Or it made none, since the clock might have returned to that time.
- **Test:** The case `step_back_and_a_boot_ahead_undo_the_promise`, `protocol: no_boot_with_any_clock_makes_a_node_forget_how_early_it_cannot_be`, and the search `nor_does_one_that_is_booted_again_and_again_with_any_clock`, of whose seeds 2% failed before.
- **Cost:** A node without a peer that has accepted by a clock that was ahead can stay `busy` after a downtime, for what was left of a lifetime, if it was further ahead than that downtime is long.
- **Attacked:** its case was run again, with 29 random histories of reboots.
