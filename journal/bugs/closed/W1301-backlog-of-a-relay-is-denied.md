# W1301: the backlog of a relay that died was denied

- **State:** fixed. Release 0.2.1 has it too.
- **Found by:** a record of departures, and the tracing of its leads.
- **How it showed:** A gateway hands 400 payments of 8 kB to a relay, and stops. The relay delivers 80 over 1 Mbit/s, and is killed. Its peer called the other 320 absent for good.
  If that peer had dialled the relay and stamps were far apart, it kept a gap, but only from 12 s before the death.
- **Cause:** Only announcements of a peer's own submissions counted. A relay's left no trace when the link ended, or when the flood gave them up after 2.5 s. What was left was the comparisons, whose answers waited behind the bodies, and which keep to the newest stamps while late ones are in flight.
- **Fix:** That of [W1300](W1300-announced-burst-is-denied.md). The gap ends when every short ID is matched in the pool and the announcement's checksum comes out, so another payment with the same short ID does not end it.
- **Test:** The cases `backlog_of_a_relay_that_dies_is_denied` and `gap_of_a_relay_leaves_out_its_old_stamps`, and the stories in `announced.rs`.
- **Not reproduced:** Once in 17 runs, with all stamps a minute old, a peer that had dialled the relay said `partial` and then kept no gap. That did not recur in 40 runs on 0.3.0, or in 24 with the fix.
  By reading it is this bug: a slow peer makes the status partial, but only an answer about old stamps left a gap, and none had come.
- **Left:** A node that crashes within 3 s of an announcement has not saved it.
