# T60: a peer's stop during a deletion made a sound node report damage

- **State:** fixed. The fixes of T54 and L24 had made it likely.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** With slow syncs, a peer was stopped just after the node had removed an expired segment. The node logged damage, and its alert would have fired.
- **Cause:** The reading for a stopping peer took the missing file for damage. [T54's fix](T54-kill-while-deleting.md) had put two syncs between its removal and the segment's.
- **Fix:** A segment in which nothing is alive is not missed.
- **Test:** The case `stop_during_a_deletion_passes_for_damage`; the store's `a_segment_that_is_being_deleted_does_not_pass_for_one_that_is_missing`.
- **Cost:** None.
