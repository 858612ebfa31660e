# W193: at a start, a segment from another backup passed for the one that had gone

- **State:** fixed. The `.first` and `.sealed` files described first are gone: see the end.
- **Found by:** testing of the operator's tools.
- **How it showed:** A folder had been restored, so it and the one that it replaced both had a segment 2048. Its own went missing, and the other was put back while the node was stopped.
  `verify` said "Sound", no damage was counted, a follower skipped that file's 50 payments, and 100 children were listed before their parents.
- **Cause:** Nothing tied a segment's number to what it holds. A sealed file was taken at its word unless it had more records than the manifest.
- **Fix:** The name of an empty file gives the checksum of each segment's first record, which covers its time of admission. A file that begins with another, or is sealed and has fewer than the manifest, goes into quarantine, and the segment counts as lost.
  A second name gives a checksum of the index, so a sound sealed segment still costs a start two reads.
- **Failed attempt:** Comparing the last record's time with the one in the entry. That says nothing of a file that is not sealed.
- **Test:** The store's `histories.rs`, and the case `other_historys_segment_passes_for_its_own`.
- **Cost:** Two more empty files for each segment. An earlier release leaves them behind when it deletes that.
- **Left:** Only its count tells of a segment that an earlier release has written, or of a file whose first record is gone.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
- **The second fix:** The first only noticed the other file, after it had destroyed the node's own. Now [the names differ](../../decisions/only-the-node-writes.md): each run draws its numbers at random, and each sealed form of a segment has a random tag.
  The case `other_files_do_not_land_on_segments` copies in the segments of a backup, of another history and of another pool. `c1710f9c` then lists 60 where it had accepted 80. The store's tests are in `foreign.rs`.
- **Left of the second:** Two histories of one pool that were both written in format 1 share the name of a segment until the first start has given it its tag, and that start checks its `.first` if there is one.
