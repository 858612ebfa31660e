# L21: a running node never noticed a whole copy that had replaced a damaged segment

- **State:** fixed.
- **How it showed:** A segment was cut short, and mended without 50 payments that no peer had. A whole copy was then renamed over it. The node went on without them,
  and 12 s later a stop logged that the pool "may be removed". The same happened after flipped bits. A restart in between salvages them all.
- **Cause:** The look at the folder asks only whether the file with a segment's name is long enough, and not whether it is the one that is open.
- **Fix:** A sealed segment whose name is on a file of another size is rewritten, and that file goes into quarantine. [A stop looks too](L18-all-clear-overlooks-a-returned-file.md).
  One of the same size is kept when a repair finds that it is not what it has read.
- **Test:** The case `all_clear_overlooks_a_replaced_file`, and in the store's `partial.rs`, `a_running_store_takes_what_it_lacks_from_…` and `a_repair_does_not_destroy_a_sound_file_…`.
- **Cost:** A repair reads its segment once more.
- **Attacked:** with several such files in a full pool, which found [L29](L29-full-pool-destroys-a-backup.md).
