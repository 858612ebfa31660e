# W44: a lone node denies what it accepted, if its clock was set ahead while it was down

- **State:** open. After a reboot no node could know.
- **How it showed:** A node with no seed accepted a payment, and was restarted at once with its clock three hours ahead. It was ready, answered 404 for the payment, and `clock` for a repeat. A node that runs through such a step serves it.
- **Cause:** After a start a node hides by the wall clock, since nothing told a clock that is ahead from a long downtime. Within one boot the file `uptime` now does, but that is used only for deleting, and against [a clock that was set back](bug-L16-clock-set-back-during-a-downtime.md).
- **Who is spared:** A node that has a seed, or has had a peer, denies nothing until it has caught up, and its peers refute the clock. Nothing is deleted for a lifetime, so the payment is back once the clock is put right.
- **Fix:** None has been tried. Hiding by the reckoning whenever the downtime is known is not enough: after an earlier reboot the reckoning lags by that downtime, and would revive what has expired. The folder would also have to record the time by which the node last hid.
- **Test:** The case `clock_set_ahead_during_a_downtime` is expected to fail.
