# H23: after a crash, a node did not start on a full disk that cannot overwrite

- **State:** fixed.
- **How it showed:** Killed under load while every write failed with `ENOSPC`, as on a full file system that copies on write, it exited at each start. So it served nothing and deleted nothing.
- **Cause:** Recovery writes the unsynced end of the log again, in case a failed sync has left it in the cache alone.
- **Fix:** If there is no room for that, it syncs, drops the cache and reads it back. Where that differs the start still fails, and the next sees what the disk really has.
- **Test:** `store: room.rs`, `a_store_opens_after_a_kill_on_a_full_disk_that_cannot_even_overwrite` and the next.
- **Cost:** That check relies on the system to drop its cache when asked. The failing writes were imitated: no real btrfs or ZFS was tried.
- **Attacked:** It compared 256 KiB at a time, but the first comparison dropped the cache of all the rest, which then read alike both times. So what a failed sync had lost further on counted as synced.
  A start now scans the end of the log again after its sync, and fails if a record has gone (`nor_what_it_has_lost_far_into_an_end_that_begins_well`).
