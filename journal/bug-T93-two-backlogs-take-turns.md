# T93: backlogs on both sides of a thin line took turns

- **State:** fixed for a node with a few links.
- **Found by:** testing of the core.
- **How it showed:** Two nodes shared 1 Mbit/s each way, and each had 21 s of that after a cut. The heal took 47 to 51 s.
- **Cause:** A node's pull waits behind the bodies that it is sending. That passed for a queue on the way down, so the window of whichever began second stayed at its floor, which is 8 for an inbound peer.
- **Fix:** A peer that is delivering, and is being sent a backlog too, has a floor of 128, divided by the node's links (`repair/responder.rs`).
- **Test:** `protocol: backlogs_on_both_sides_of_a_thin_line_do_not_take_turns`, which failed before, and the case `two_backlogs_take_turns_on_a_thin_line`.
- **Cost:** On such a line, what is new can wait behind 128 payments of the backlog. With 16 links or more nothing has changed.
