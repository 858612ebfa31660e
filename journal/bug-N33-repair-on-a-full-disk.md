# N33: on a nearly full disk, a repair waited for room that partial files had

- **State:** fixed, if the file system can punch holes.
- **How it showed:** A real node had 1 MB to spare on a disk that was smaller than `--max-pool-size`, and a page of each segment was zeroed. It mended two, and kept their files as partial.
  After 90 s it still lacked 44 payments that its peer held, and was not ready.
- **Cause:** Those files gave up their room only if the pool was near its size or the writer had failed. A node that cannot read its segments takes nothing, so the writer never found the disk full.
- **Fix:** They are also [hollowed](../docs/store.md#partial-files) when a job of the compactor stalls. The same node then had everything in 15 s.
- **Test:** `what_is_set_aside_gives_way_to_a_repair_that_finds_the_disk_full`.
- **Still open:** A read that fails stalls a job too, so a stall alone never removes a file that may be a copy. On a file system without holes, such a repair still waits for expiry or for the operator to make room.
  `so_it_should_if_the_file_system_has_no_holes` is expected to fail.
- **Attacked:** Only by reading, for a rewrite that stalls halfway, a read that fails, and the order of locks. That found nothing.
