# L65: a crash just after a run's first OK forgot the time by which that was given

- **State:** fixed.
- **Found by:** the attack on the fix of [L61](L61-second-reboot.md).
- **How it showed:** A node without a peer was rebooted, accepted a payment, and was killed at once. It came up 45 s behind, with a `ttl` of 60, and accepted 100 payments that were gone 30 s later.
- **Cause:** That time was saved in the background. So was the first time of a new folder.
- **Fix:** An OK that makes such a first record waits until that has been saved, and so do those just after it.
- **Test:** The case `crash_after_the_first_ok_forgets_the_promise`, and `node: the_first_oks_wait_until_their_time_is_on_the_disk`.
- **Attacked:** An earlier run's record hid that the first OK after a second reboot was one, and a clock just over `max-clock-error` ahead made every OK wait. Both are fixed (`the_first_ok_after_each_reboot_has_to_wait_for_its_record_and_no_other`, and the cases `first_ok_after_a_second_reboot_does_not_wait` and `every_ok_saves_the_time`).
- **Cost:** Four small files are synced before the first OK of a new folder, or after a reboot, unless peers have confirmed the time by then. On a slow disk that can make it `busy`.
