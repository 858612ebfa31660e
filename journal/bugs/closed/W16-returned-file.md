# W16: a cursor skipped a segment that was away and came back

- **State:** fixed.
- **How it showed:** A segment's file was away for one run, in which a follower passed its place. Once it was back, the node held its transactions and never gave them to that follower.
- **Cause:** A start put any file that it found in its old place in the log.
- **Fix:** A file that has been struck from the roll goes into [quarantine](../../../docs/store.md#quarantine), also under a running node, and what the pool lacks of it is appended anew.
- **Test:** `store: quarantine.rs`, and the files that return in `faults.rs`.
- **Cost:** The file is copied once.
- **Attacked:** 2,000 more seeds with files that return found nothing. Such a file now leaves its slices in doubt until it has been read.
