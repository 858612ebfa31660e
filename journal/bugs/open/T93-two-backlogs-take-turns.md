# T93: backlogs on both sides of a thin line took turns

- **State:** fixed for small payments at a node with a few links, and open otherwise.
- **Found by:** testing of the core.
- **How it showed:** Two nodes shared 1 Mbit/s each way, and each had 21 s of that after a cut. The heal took 47 to 51 s.
- **Cause:** A node's pull waits behind the bodies that it is sending. That passed for a queue on the way down, so the window of whichever began second stayed at its floor, which is 8 for an inbound peer.
- **Fix:** A peer that is delivering, and is being sent a backlog too, has a floor of two seconds of what pulls bring, from 64 to 256, divided by the node's links (`repair/responder.rs`).
- **Test:** `protocol: backlogs_on_both_sides_of_a_thin_line_do_not_take_turns`, which failed before, and the case `two_backlogs_take_turns_on_a_thin_line`.
- **Cost:** On such a line, what is new can wait behind up to 256 payments of the backlog. With 32 links or more nothing has changed.
- **Failed attempts:** With floors of 64 and 128 the case took 35 to 38 s. One message then carries a whole answer, so the line idles while the next pull waits.
- **Left:** With payments of 1,000 B or more, or idle links beside, it takes 30 to 38 s where 31 are promised. The floor is a count, divided among all links. The case `two_backlogs_still_take_turns` is expected to fail.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.

## Since the stream

The floor described above is gone. A large backlog now comes by [the stream](../../decisions/stream.md), whose windows count bytes and allow for a queue in both directions. The story passes.

With [the rules for chains](../../decisions/chains-in-a-heal.md), the case took 34 s in one run, where the line needs 21. Nothing else has been tried.
