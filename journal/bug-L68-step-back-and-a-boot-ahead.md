# L68: a step back and two wrong boots drop the time by which a node has accepted

- **State:** open.
- **Found by:** the attack on the fix of [L61](bug-L61-second-reboot.md).
- **How it showed:** A node without a peer was rebooted and accepted. Its clock was set back by more than `max-clock-error`. One boot then came up an hour ahead, and the next 45 s behind, with a `ttl` of 60. It accepted 100 payments that were gone 30 s later.
- **Cause:** Once the clock is behind that time, the record is aged by the downtime that the wall clock tells of.
- **Tried:** Nothing yet. Not ageing it would do, but keep a node that had accepted by a clock that was ahead `busy` after any downtime.
- **Test:** The case `step_back_and_a_boot_ahead_undo_the_promise` is expected to fail.
