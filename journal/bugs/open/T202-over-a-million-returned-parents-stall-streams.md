# T202: streams stalled behind over a million parents that had come back

- **Kind:** Hangs and holes
- **Summary:** Streams wait for a lost parent that has over 67 million descendants.
- **State:** fixed for returned parents, while the disk has room. Open for a parent that is still lost and has over 67 million descendants, which takes more than two hours of the peak.
- **Found by:** a review of the limits in `docs/store.md`.
- **How it showed:** In the store's tests, the check after damage did not end once 1,048,640 parents lay behind their children. That is seven lost segments in which every payment has a child.
- **Cause:** The order in which streams list returned parents was kept in memory, and bounded at some 100 MB. The check waited until some had expired.
- **Fix:** What does not fit goes into a file without a name, and memory keeps two to five bytes for each (`store/src/overflow.rs`). A row that is damaged or cannot be read begins the check anew.
- **Test:** `streams_get_past_over_a_million_parents_that_have_come_back`, which now also reads the whole stream, resuming at each step.
  `any_number_of_descendants_can_be_held_back` is expected to fail.
- **Failed attempt:** With `PROMOTED_MAX` lifted, the check ended, but the test took 150 MB for its one million. A few million would have a node of 256 MB run out of memory in place of waiting.
- **Not built:** To keep only positions in memory, which would merely have moved the limit to some 8 million. And to keep all of the order on the disk, which would have had the smallest repair wait for a full disk.
- **Cost:** 68 B of disk for each beyond the million, outside `--max-pool-size`, until the last of them has expired. The search for one child's ancestors still holds them all in memory for a moment.
- **Left to try:** The marks of those descendants take 160 MB at that bound, and could go on the disk too. Until then, streams wait for that parent or its expiry.
