# L1: ten seconds of failed reads destroyed intact segments

- **State:** fixed.
- **How it showed:** With reads failing at the device but not in the page cache, a node lost up to a third of 5,000 accepted payments for good.
- **Cause:** The proof that the rest of the disk worked read a file that had just been written, from the cache. All segments shared one timer. And what was given up was overwritten, as it also was by cutting, sealing or deleting a segment after a start.
- **Fix:** The proof drops its file from the cache first, and each segment has its own 5 s. Since some file systems ignore that advice, and an outage can take only some files, the original is also kept in [quarantine](../../../docs/store.md#quarantine), and salvaged once it can be read.
- **Test:** `store: quarantine.rs`, `node: disk.rs`, and the outages in `faults.rs`.
- **Cost:** A file with a sector that stays bad takes its room in the pool, and a failed read every 5 s, until peers have made up for it, or else for up to three lifetimes. Meanwhile a stop gives no all-clear. A start that meets one appends all of that segment anew, so followers get repeats. Its slices get 503 in place of 404, and so does a whole digest. If a start is the first to meet it, and finds no directory, every stamp up to then is in doubt, peers cannot make up for it, and that lasts until all from before the start has expired. A pool with no room for the copy takes nothing until it has.
- **Failed attempts:** A plain rename into quarantine could leave the file with no name after a simulated loss of power. It is now linked first.
- **Attacked:** Losses of power at every step of quarantine, salvage and removal lost nothing. These holes were found and closed, each with a test in `store: quarantine.rs`, `node: quarantine.rs` or `protocol: parents.rs`:
  - A node that had caught up answered 404 or `clock`, and gave a whole digest, though its unread file had the only copy. Now [the file's slices are in doubt](../../../docs/store.md#quarantine), and only those.
  - A file with a bad sector stayed, and withheld the all-clear, even after peers had made up for all of it, or if only its directory was unreadable.
  - Each bad sector added a segment to a full pool, beyond `--max-pool-size`.
  - A salvage that a full disk held up kept its file for ever, even once that had expired.
  - `verify` called such a folder sound, and a pool with nothing but an unread file passed for an empty one, which takes any settings.
  - Orphans of which only stubs were left did not learn of a salvaged parent for three minutes.
  - A node did not start on a disk that was full and had a bad sector, since it could not write the file for its proof. It now reads `format` for that.

  Real nodes with 3,000 chained payments, a bad sector or file and a kill denied nothing, and listed each once and parents first. With a peer that had all, a bad sector was made up for 3 s after the start.
