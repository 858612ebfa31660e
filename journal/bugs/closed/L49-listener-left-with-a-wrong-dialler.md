# L49: a listener that was left with one dialler that shared its error believed its clock

- **State:** fixed.
- **Found by:** an attack on the fix of [L37](L37-paused-machine.md) to [L42](L42-downtime-passes-for-a-correction.md).
- **How it showed:** Three right diallers left, and one on the listener's own host stayed. If both were behind, the listener accepted payments that vanished. If both then jumped ahead, it deleted the only copies of payments that were seconds old. It is [L40](L40-cut-leaves-a-wrong-peer.md) for inbound peers.
- **Cause:** One inbound peer could outvote any number that had left, unless the reckoning showed that the clock had been set back.
- **Fix:** It takes more than half as many as there were, as with outbound votes. Only an earlier time that was said against the clock, and that the reckoning does not bear out, is still ended by whoever is present.
- **Test:** The case `cut_leaves_a_listener_one_wrong_dialler`; `protocol: a_listener_that_is_left_with_a_dialler_that_is_as_far_behind_accepts_nothing`, `a_node_that_is_left_with_a_peer_that_jumps_ahead_with_it_deletes_nothing`.
- **Cost:** Diallers that say it is later, and leave, can keep a listener `busy` for a lifetime, or until it has an outbound peer: see [T13](T13-one-netgroup-is-outvoted.md).
