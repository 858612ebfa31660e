# T93: backlogs on both sides of a thin line took turns

- **State:** fixed, by [the last section](#a-peer-may-owe-what-it-is-sent). The others are the earlier steps.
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

With [the rules for chains](../../decisions/chains-in-a-heal.md), the case took 34 s in one run, where the line needs 21.

## A peer may owe what it is sent

- **Cause,** from a trace of both cases. Equal counts hide the backlog from surveys, so both ends began with claims. The listener's pulls waited behind its own bodies, and it got 14 payments a second for 12 s.
  When its stream began, it took that queue for the path and opened its window to 250 kB or more. That shut the other end's.
- **Fix.** A peer that delivers may owe as many bytes as it has been sent in the last second, up to 256 kB, by claims and by the stream (`Responder::owed_in_return`). Such a stream goes by the link's shortest round trip.

  | Seconds, where the line needs 21 | Payments of 400 B | Of 1,000 B |
  |---|---|---|
  | Before | 37 | 40 |
  | *Dropped* (`ccea9572`): starting a stream sooner. It got no further than its trials | 44 | 36 |
  | The floor, once the backlog has proven real. At 14 a second it never did | 38 | 30 |
  | From the first answer on, up to 128 kB, with the shortest round trip | 29 | 26 |
  | **Up to 256 kB** | 30 | 27 |

  The last step is for full send buffers, with which one of nine stories took 33 s.
- **Test.** `nor_do_they_if_both_sides_have_just_as_many_in_each_slice` takes 24 to 28 s, and 29 to 36 s without the fix. Both cases pass, the first with little to spare.
- **Cost.** While backlogs cross on a thin line, what is new can wait a second or two behind them. A peer that pulls much can tie up as much, for the usual timeouts.

That rule harmed uneven lines, and now holds only for links whose queues have not been timed ([T293](../open/T293-uneven-line-in-a-heal.md)).
