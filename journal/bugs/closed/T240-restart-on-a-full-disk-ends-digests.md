# T240: a restart on a full disk ended digests, also at healthy peers

- **State:** fixed. The fix of W264 caused it: `16d6c9c3` passes.
- **Found by:** testing of the store's fixes.
- **How it showed:** One node of three had a full disk for 35 s at 70 tx/s, and was restarted meanwhile. 45 s after the disk was freed, all three still refused digests, whole listings and 404s.
- **Cause:** While the pool cannot be synced, each record takes over the last one's debts. So every version of each peer's debt piled up: 214 for two peers. They no longer fitted, and a debt that nobody can settle stood in for the rest.
- **Fix:** Beyond 32 superseded debts, the versions of each are merged into at most two, with their debtor and all their ranges (`state/debt_versions.rs`).
- **Test:** `node: debts_that_keep_changing_on_a_full_disk_keep_their_debtors_and_all_their_stamps`, and the case `restart_on_a_full_disk_ends_all_digests`.
- **Cost:** A merged debt of over 1,024 ranges is abridged, so only its debtor can settle it. The merge goes by a debt's text, so a second place knows that form.
- **Not built:** To keep only the latest version and that of the last sync. A payment that only a version between them shows may have come and not be synced, and would be denied after a loss of power. Nor to abridge every version, which loses the proofs by which other peers' payments settle it.
- **What remains:** Names or debtors that do not fit on a full disk still give way to a debt of nobody, which is [T33](T33-unproven-for-a-lifetime.md).
