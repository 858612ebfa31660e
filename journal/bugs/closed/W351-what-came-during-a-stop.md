# W351: what a peer sent during a clean stop was denied after the restart

- **State:** fixed. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** While a node was stopping, a peer sent it an accepted payment, and was killed. After its restart the node gave 404, and a digest without it.
- **Cause:** A stopping node admits nothing, and kept those IDs only in memory.
- **Fix:** Each that the flood brings is a name, like any other (`relay/bodies.rs`). During a stop, names are saved without their usual pause.
- **Test:** `nor_is_what_came_during_a_stop`, and the case `what_came_during_a_stop_is_denied`.
- **Cost:** The file `state` grows by about 90 B for each, up to 2 MB. Beyond a peer's quota, that peer owes those stamps until it has been covered again.
