# L29: a full pool destroyed whole copies that had been put in the places of mended segments

- **State:** fixed.
- **How it showed:** In a test, written after reading [L21](L21-all-clear-overlooks-a-replaced-file.md)'s fix. Four segments had been cut short and mended, the pool was full, and their backups were put back together.
  Not all were salvaged. The rest were replaced unread, with the only copies of 8 payments, and nothing stood in the way of the all-clear.
- **Cause:** A repair kept the old file only if the pool had room for both. That rule is for files which the store has read. The first backups took that room.
- **Fix:** A file that the store has not read is kept, room or no room, as one is that was missing and has come back.
- **Test:** `a_full_pool_destroys_none_of_several_whole_files_…`, in the store's `partial.rs`.
- **Cost:** A full pool exceeds its size by the files that somebody has put into it, until they have been read, and then by what they brought back.
- **Attacked:** A real node with a full pool got the backups of 12 segments at once: by renaming, in place, while stopped, and among seven kills. Nothing was lost. A running node took 22 s to salvage them, and the pool was then a fifth over its size.
