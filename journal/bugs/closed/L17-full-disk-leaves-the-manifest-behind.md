# L17: what a start on a full disk could not put in the manifest was never put there

- **State:** fixed.
- **How it showed:** The store's seeded faults, given a disk that neither makes files nor overwrites: `is denied`, `is not listed` and `a loss was not reported`, for acknowledged transactions.
- **Cause:** Such a start leaves the last segment without its entry, and the roll empty. Once there was a newer file, the next start took that segment for struck out, and moved it to quarantine,
  from which a full disk salvages nothing. Nor could a cut in it be noticed. Likewise a missing segment stayed on the roll, so its file could come back behind a follower's cursor.
- **Fix:** The writer makes up for both before it makes the run's first file.
- **Test:** `a_segment_that_a_full_disk_kept_out_of_the_manifest_is_entered_once_there_is_room` and the next, in the store's `room.rs`. Those two faults are not among the seeded ones in the repository.
- **Cost:** One more listing of the folder at a start.
- **A sibling:** A kill during a segment's deletion, and then a start on such a disk, had a later start report that dead segment as missing (seed 218624473 with those faults). Nothing was lost.
  The start moved its file to quarantine, and kept its count for want of room for a `.gap`. It now drops the count first: `a_deletion_that_is_cut_short_does_not_pass_for_a_loss_after_a_start_on_a_full_disk`.
- **Attacked:** only by reading. If a dead segment is deleted just as the writer compares the roll with the catalog, it could record a gap for that segment. That loses nothing, and was not seen.
