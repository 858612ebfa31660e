# W2040: a snapshot of a running pool hides that the pool has vanished

- **State:** fixed.
- **Found by:** a test of the fixes to the data folder.
- **How it showed:** No mark was made. Once the snapshot was imported, later payments were denied.
- **Cause:** Such a snapshot ends in up to 1 MiB of filler, so its size passed for the last payment. The cure of T1862 then ended the doubt without any peer.
- **Fix:** Filler is no payment, and the markers must be back in that case too.
- **Test:** The case `live_snapshot_hides_a_vanished_pool`.
