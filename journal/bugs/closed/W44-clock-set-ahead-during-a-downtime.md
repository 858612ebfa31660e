# W44: a lone node denies what it accepted, if its clock was set ahead while it was down

- **State:** fixed within one boot. After a reboot no node could know.
- **How it showed:** A node with no seed accepted a payment, and was restarted at once with its clock three hours ahead. It was ready, answered 404 for the payment, and `clock` for a repeat. A node that runs through such a step serves it.
- **Cause:** After a start a node hid by the wall clock, since nothing told a clock that is ahead from a long downtime. Within one boot the file `uptime` now does, but that was used only for deleting, and against [a clock that was set back](L16-clock-set-back-during-a-downtime.md).
- **Who was spared:** A node that has a seed, or has had a peer, denies nothing until it has caught up, and its peers refute the clock. Nothing is deleted for a lifetime, so the payment is back once the clock is put right.
- **Fix:** The file `expiry` has the time by which the node was hiding, with the uptime. If the wall clock leads that and the downtime by more than `max-clock-error` and a thousandth of the downtime, the node hides as if it had run through the step.
  The reckoning would not do for that: after an earlier reboot it lags by that downtime, and would revive what has expired.
- **Tests:** `node: a_lone_node_whose_uptime_shows_that_its_clock_was_set_ahead_hides_nothing` and `nor_does_it_revive_what_it_hid_after_a_reboot`; the case `clock_set_ahead_during_a_downtime`.
- **Cost:** The step may have been a correction, or a virtual machine may have been frozen. What has expired by the new time is then served until peers confirm that, or at a lone node for the rest of its life by the old one, as after a step while it runs.
  Nothing tells the two apart, and to deny a payment is the worse mistake.
- **Attacked:** Lone real nodes with a `ttl` of 6 s expired on time after a step, a correction, and with the file missing, empty, garbled, of extreme numbers, or not writable. Frequent restarts and a simulated suspension showed [W50](W50-restarts-keep-a-step-in-doubt.md). No disk was really filled.
