# T1453: a void that once had no room stopped 404s for its whole period

- **State:** fixed.
- **Found by:** a review of the code.
- **How it showed:** The 1,025th revocation got `busy`. Sent again after the others had expired, it was accepted, and both nodes refused 404s and digests until they were restarted.
- **Cause:** One fact was kept twice, as a range of slices and as a set of IDs, and only the set was cleared.
- **Fix:** Both are [derived from the evidence that waits](../../decisions/keeping-evidence.md), which comes into force by itself when there is room.
- **Test:** The case `void_that_once_had_no_room_stops_404s_for_good`. `node: a_void_without_room_comes_into_force_when_another_lapses` is the quick form.
