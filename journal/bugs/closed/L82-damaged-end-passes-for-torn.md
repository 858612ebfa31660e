# L82: a damaged last record passed for a torn write if the watermark was damaged too

- **State:** fixed.
- **Found by:** a review of the limits in `docs/store.md`, where it stood without being called a loss.
- **How it showed:** A node accepted five payments and was killed. The last record and `synced` were damaged. The start cut the record off and counted no damage, and `verify` called that end harmless.
  So nobody was told, and streams did not wait for what had been lost.
- **Cause:** A watermark that could not be read already made an unfinished end count as damage. One that failed its checksum counted as saying that nothing was synced.
- **Fix:** Without an intact watermark, all of the newest file counts as synced. A trial patch had that for the start alone. It is now one method of the manifest, which `verify` asks too.
- **Test:** The case `torn_end_or_damage`, which fails on `c1710f9c`, and `a_damaged_last_record_is_no_torn_end_if_the_watermark_is_damaged_too`.
- **Cost:** A real torn write beside a damaged watermark is reported as damage.
- **Left:** If the file is also cut exactly at the end of a record, only `verify`'s word on `synced` tells of it.
