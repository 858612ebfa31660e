# H108: a disk with less room than one segment stayed full

- **State:** fixed.
- **Found by:** a review of the limits in `docs/store.md`.
- **How it showed:** In the store's tests, a disk of 60 kB was still full after all on it had expired.
- **Cause:** Only a finished segment is deleted, and the writer could not finish it.
- **Fix:** If a write fails and the whole segment has expired, the writer leaves the rest unwritten, and enters it as expired.
- **Test:** `a_disk_with_less_room_than_one_segment_is_freed_by_expiry_too`, which also cuts the power at every step.
- **Cost:** None. What is left unwritten was never confirmed.
