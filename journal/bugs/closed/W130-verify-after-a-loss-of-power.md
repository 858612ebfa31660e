# W130: `verify` took a loss of power for damage

- **State:** fixed.
- **Found by:** the store's tests, which failed now and then.
- **How it showed:** It reported a damaged index, or a damaged `roll`, in a pool that had only lost power.
- **Cause:** A segment that was being sealed can have its full length, and zeros in its directory. The roll can have its old bytes and its new length, and so lack the number of a segment that has just been deleted.
- **Fix:** The first is a torn end, unless the segment's entry shows that the sealing was finished. The second is tried with the segments that are being deleted too.
- **Test:** `no_loss_of_power_while_a_segment_is_sealed_or_deleted_passes_for_damage`.
- **Cost:** In a segment of 0.1.0, a zeroed sector of the directory is reported as harmless, which it is.
