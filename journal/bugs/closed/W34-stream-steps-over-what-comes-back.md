# W34: a stream stepped over damage that the repair then undid

- **State:** fixed.
- **How it showed:** In two tests, written after reading. A file was cut short and then whole again before its repair, as when `cp` writes over it: a follower never got the 40 payments that it had stepped over.
  And a stream that was still reading a file that had just been replaced stepped over new damage in it, which no longer counted.
- **Cause:** Streams took it that what is damaged stays lost, and comes back only at the end of the log.
- **Fix:** A stream waits at damage until the segment has been rewritten. After 5 s, as on a full disk, it goes on with a debt in its cursor, like that of [N22](N22-lost-parent-holds-up-the-rest.md), and goes back after the repair or a restart.
- **Test:** `a_follower_skips_nothing_of_a_file_that_is_cut_short_and_whole_again_before_its_repair` and the next, in the store's `vanishing.rs`.
- **Cost:** A stream waits for one rewrite. One that could not wait repeats all from that segment on, and 0.1.0 refuses its cursor meanwhile.
- **A sibling:** A backup from before a segment was mended is copied over it, and looked at halfway. Its count does not give it away yet, so a record that had been dropped got its old place, behind a follower.
  A repair now notes in the manifest which origins it has dropped, and a file that has one of those goes into quarantine: `a_follower_is_given_what_comes_back_in_half_of_an_older_file`. That costs one more sync for each repair.
  A segment that 0.1.0 has mended has no such note, nor has one for which a full disk had no room.
- **Attacked:** first by its author, with the search of the store's `ancestry.rs` and two more faults: a disk that makes no files, and backups that are copied over segments, whole or in part.
  About one run in 600 gave a child before its parent. An outdated count had survived a crash and hid what a file had regained; a stream read a longer file as far as the mended one went;
  and a look-up found a dropped record in its old place. The last three tests of `partial.rs` show these. Removing the count costs a repair another sync.
  A record that comes back after peers have made up for it is given twice, until a summary of its slice finds that.
- **Attacked again:** 13,784 seeds of such a search gave no child first and skipped nothing. Six ended with records that were held twice, until a summary was asked for. A search by time found [W39](W39-time-within-damage.md).
