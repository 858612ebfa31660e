# T202: streams stalled behind over a million parents that had come back

- **State:** fixed, both for returned parents, while the disk has room, and for any number of descendants of a parent that is still lost.
- **Found by:** a review of the limits in `docs/store.md`.
- **How it showed:** In the store's tests, the check after damage did not end once 1,048,640 parents lay behind their children. That is seven lost segments in which every payment has a child.
- **Cause:** The order in which streams list returned parents was kept in memory, and bounded at some 100 MB. The check waited until some had expired.
- **Fix:** What does not fit goes into a file without a name, and memory keeps two to five bytes for each (`store/src/overflow.rs`). A row that is damaged or cannot be read begins the check anew.
- **Test:** `streams_get_past_over_a_million_parents_that_have_come_back`, which now also reads the whole stream, resuming at each step.
  `any_number_of_descendants_can_be_held_back` marks 70 million.
- **Failed attempt:** With `PROMOTED_MAX` lifted, the check ended, but the test took 150 MB for its one million. A few million would have a node of 256 MB run out of memory in place of waiting.
- **Not built:** To keep only positions in memory, which would merely have moved the limit to some 8 million. And to keep all of the order on the disk, which would have had the smallest repair wait for a full disk.
- **Cost:** 68 B of disk for each beyond the million, outside `--max-pool-size`, until the last of them has expired. The search for one child's ancestors still holds them all in memory for a moment.
- **The descendants:** Their marks took 2 B each, and were bounded at 67 million, beyond which the check stopped. Now a mark is the record's whole range, in grains of 16 B, in a Roaring bitmap. Neighbours merge,
  and so many descendants must mostly be neighbours. A million in a row take under 1.4 kB, and the worst case, every other record, a 128th of the log (`records_in_a_row_take_next_to_nothing_and_every_other_takes_a_128th_of_the_log`). So the pool's size is the bound, and the third way of holding back has gone.
- **Not built:** To put the marks on the disk. Streams ask for them under the catalog's lock, which no thread may hold while it reads, and a full disk would have stopped the check again.
