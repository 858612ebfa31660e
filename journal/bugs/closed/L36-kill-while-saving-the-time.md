# L36: a kill while the time was being saved made the next run trust a wrong clock

- **State:** fixed. It was a hole in the fixes for [L16](L16-clock-set-back-during-a-downtime.md) and [W44](W44-clock-set-ahead-during-a-downtime.md).
- **How it showed:** `strace` killed a lone real node at chosen system calls, and its clock was stepped while it was down. Killed at the write of `expiry`, it answered 404 and `clock` for what it had accepted.
  Killed anywhere between the renaming of `time` and the write of `uptime`, it accepted a payment by a clock that was 7 s behind, with 2 s allowed. Killed elsewhere, it said `busy`.
- **Cause:** Both files were emptied and then written. And `uptime` counts only for the very time that is in `time`, but was written after that had been replaced and synced.
- **Fix:** Each is overwritten by one write of a fixed length. `uptime` goes first, and keeps the record of the time that is on the disk as a second line.
- **Tests:** `no_moment_of_a_save_finds_the_file_empty` and `a_save_of_the_time_that_does_not_end_leaves_the_downtime_known`. The same kills then gave the right answers.
- **Cost:** Two small reads at each save. 0.1.0 reads neither file.
- **Attacked:** Real nodes were killed at ten system calls of a save, and the clock was then stepped 7 s back or an hour ahead. All twenty served their payment, and those that were behind said `busy`. Without the fix, one answered 404 and one accepted.
