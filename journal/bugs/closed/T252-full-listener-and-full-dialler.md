# T252: a full listener and a full dialler stopped the denials of nodes with room

- **State:** fixed. `16d6c9c3` has it.
- **Found by:** Testing of the operator's tools.
- **How it showed:** Three listeners with room were linked to both. With no fault, they refused all 404s and digests for as long as the two were full.
- **Cause:** A node that bypasses a full peer goes by the doubts of its other peers. A full one among those was excused only if it was outbound, since no other used to be asked.
- **Fix:** Any bypassed peer that is no stranger is excused. Every denial now takes its own "no".
- **Test:** `a_full_listener_and_a_full_dialler_stop_no_digests_of_nodes_that_are_linked_to_all`, and the case `two_full_nodes_stop_all_digests`.
- **Cost:** None.
