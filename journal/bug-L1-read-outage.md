# L1: ten seconds of failed reads destroyed intact segments

- **State:** fixed.
- **How it showed:** With reads failing at the device but not in the page cache, a node lost up to a third of 5,000 accepted payments for good.
- **Cause:** The proof that the rest of the disk worked read a file that had just been written, from the cache. All segments shared one timer. And what was given up was overwritten, as it also was by cutting, sealing or deleting a segment after a start.
- **Fix:** The proof drops its file from the cache first, and each segment has its own 5 s. Since some file systems ignore that advice, and an outage can take only some files, the original is also kept in [quarantine](../docs/store.md#quarantine), and salvaged once it can be read.
- **Test:** `store: quarantine.rs`, `node: disk.rs`, and the outages in `faults.rs`.
- **Cost:** A file with a sector that stays bad takes its room in the pool for up to three lifetimes, and a failed read every 5 s. A start that meets one appends all of that segment anew, so followers get repeats. For as long, a lone node answers 503 in place of any 404, and a stop gives no all-clear. A node with peers denies once it has caught up with them, as after any damage.
- **Failed attempts:** A plain rename into quarantine could leave the file with no name after a simulated loss of power. It is now linked first.
