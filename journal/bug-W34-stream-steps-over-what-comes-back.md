# W34: a stream stepped over damage that the repair then undid

- **State:** fixed for a file that is put right. Not for an older form of a file that is half copied back when it is looked at.
- **How it showed:** In two tests, written after reading. A file was cut short and then whole again before its repair, as when `cp` writes over it: a follower never got the 40 payments that it had stepped over.
  And a stream that was still reading a file that had just been replaced stepped over new damage in it, which no longer counted.
- **Cause:** Streams took it that what is damaged stays lost, and comes back only at the end of the log.
- **Fix:** A stream waits at damage until the segment has been rewritten. After 5 s, as on a full disk, it goes on with a debt in its cursor, like that of [N22](bug-N22-lost-parent-holds-up-the-rest.md), and goes back after the repair or a restart.
- **Test:** `a_follower_skips_nothing_of_a_file_that_is_cut_short_and_whole_again_before_its_repair` and the next, in the store's `vanishing.rs`.
- **Cost:** A stream waits for one rewrite. One that could not wait repeats all from that segment on, and 0.1.0 refuses its cursor meanwhile.
- **Still open:** A segment has lost a record and been rewritten, a follower has passed it, and a backup from before the loss is then copied over it. If the node deals with that file while it is still shorter than the one that it replaces,
  the record gets its old place, and that follower never gets it. `nor_should_a_follower_skip_what_comes_back_in_half_of_an_older_file` is expected to fail.
  Not yet tried: keeping in the manifest which origins a rewrite has dropped.
