# L48: a stop's all-clear left out what came from peers during the stop

- **State:** fixed.
- **Found by:** Testing of the core.
- **How it showed:** A node that linked two listeners was stopped while one of them was under load. It went on taking payments and sending receipts. That listener died, the stop said that the pool may be removed, and 50 to 60 payments went with it.
- **Cause:** A slice counted as handed over once it had been seen equal, and only a client's transaction began the handover again. What peers brought afterwards was covered by nobody's promise.
- **Fix:** From the start of the handover a node admits nothing from its peers, and sends no receipts, so they turn to others. Whatever is admitted all the same, such as an orphan that a client's payment frees, begins the handover again.
  It notes the IDs of these *latecomers*. A peer's slice counts as handed over if its fingerprint is that of the node's own with some of those added, and comparisons follow the parts that are still open.
  The flood's own slices are now judged one by one too, so a stop under load no longer waits 2 s for the flood to leave them. A peer that offers something is told that the node is leaving, and it denies nothing once it has had a latecomer.
- **Failed attempts:** To count as full. Only equal slices proved anything, and a node that takes nothing never becomes equal to a peer that has more, so three stories got no all-clear. To begin again at each admission would never end under load.
- **Test:** The case `all_clear_for_what_came_during_the_stop`; the story `an_all_clear_covers_the_whole_pool_though_a_peer_goes_on_sending_and_then_dies`.
- **Cost:** A node stops passing on the flood as its stop begins, which is up to 4 s sooner than before.
