# L61: a second reboot dropped the time by which a node had accepted

- **State:** fixed.
- **Found by:** the attack on the fix of [L50](L50-step-back-after-a-reboot.md).
- **How it showed:** A node came back from a reboot without a peer, and accepted. After another its clock was 45 s behind, with a `ttl` of 60. It accepted 100 payments, which were gone 30 s later.
- **Cause:** After a reboot, only evidence that had differed from the wall clock was kept. The same dropped a time that peers had told in the last 10 s.
- **Fix:** What had agreed with the clock still shows how early it cannot be. A downtime that only the wall clock tells of does not age that, or one boot with a clock far ahead would drop it, as the attack on this fix showed.
- **Test:** The case `second_reboot_forgets_the_promise`, and `protocol: so_does_one_that_comes_with_a_later_reboot` and the two tests after it. All failed before. The search `true_time` now judges this too.
- **Attacked again:** An adjustment of a few ms after the OK undid that last part, and could make a right clock `busy`. The comparison now allows for what clocks may differ (the case `tiny_step_back_undoes_the_promise`).
- **Cost:** That of L50, also across a second reboot.
