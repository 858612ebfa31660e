# W450: the rest of a backlog was denied if its dialler left just after the first of it

- **State:** fixed.
- **Found by:** Stories of faults in the middle of a catch-up. It has not been shown on real nodes.
- **How it showed:** A dialler alone held 16,000 payments after a cut, and died or was cut off within 200 ms of a listener's admitting the first. That listener gave 404s and digests for the rest, for good, in 5 of 72 worlds before the replay and 6 with it.
- **Cause:** A listener that has caught up does not probe a new dialler at once. So the debt had only the few slices that the dialler had offered. A dialler's backlog was taken to lie anywhere only once over 400 had come, and that was forgotten during the 10 s of a silent cut.
- **Fix:** A peer that has never described its pool on a link leaves all stamps unproven if it has delivered old payments within 30 s, and has shown more, has an unfinished lane, or has brought over 16 or 16 kB since its probe last agreed (`is_unprobed_supplier` in `readiness/owing.rs`).
- **Test:** `a_node_denies_none_of_a_backlog_whose_only_holder_has_left_while_sending_it`.
- **Cost:** If such a dialler is gone for good and others deliver its backlog, its listener refuses without need until expiry ([T33](T33-unproven-for-a-lifetime.md)). That takes a death within the first seconds of a link. [Gaps](../../decisions/evidence.md) end that, since the dialler's samples say what it held.
