# W20: false alarms from an old folder and from `verify`

- **State:** fixed.
- **How it showed:** A folder of `b743d6d` with a slice of over 8,192 disagreed with an equal peer, so a stop warned. And after a kill on a full disk, `verify` called an unfinished index damaged.
- **Cause:** The digest of such a slice changed its kind under the same format. `verify` knew an unfinished index only if it had a whole first block and no part of its directory.
- **Fix:** A stored set hash is marked, and an unmarked digest of a large slice is worked out anew. An index is unfinished if it is shorter than it would be, and no record is missing before it.
- **Test:** `store: a_stored_digest_of_a_stuffed_slice_is_used_only_if_it_is_of_the_present_kind`, `an_index_that_a_full_disk_stopped_at_any_byte_is_no_damage`.
- **Cost:** Slices of over 8,192 that 0.1.0 has sealed are read once after each start.
- **Attacked:** `verify` overlooked files in quarantine; see [L1](L1-read-outage.md). The digests were only read, and nothing was found.
