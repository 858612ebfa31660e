# L30: a start took the pool's own damaged segment for another pool's

- **State:** fixed. It came with [the fix of L22](L22-segments-of-another-pool.md), and was in no release.
- **How it showed:** After a `kill -9`, the same bit was flipped in the first two of 100 records of one size. The next start renamed the segment to `*.foreign`, and no longer held the 98 undamaged payments.
- **Cause:** A CRC is linear, so the same damage in two records of one size makes them agree on another secret. That was taken for proof. A block of another segment, written to the wrong place, would agree too.
- **Fix:** A file is another pool's only if neither its index nor any record in it is intact by this pool's secret. A search that a failed read has ended shows nothing.
- **Test:** The store's `but_not_a_segment_of_its_own_whose_first_records_are_damaged_alike`; the case `own_segment_is_taken_for_anothers`.
- **Cost:** A file that looks foreign is searched to its end before it is renamed: a start with one of 64 MiB took 0.5 s. One that was copied over the segment being written, and that the node has written into since, now counts as the pool's own damage. A copy leaves its source, and a move makes a new file.
- **What cannot be told:** An unsealed segment in which every record is damaged, the first two alike, is still renamed. It has nothing left to lose, but withholds the all-clear until it is removed.
