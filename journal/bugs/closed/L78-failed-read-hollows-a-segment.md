# L78: a failed read made a full pool punch out records that it was serving

- **State:** fixed.
- **Found by:** holding the store's reads against [L77](L77-failed-read-at-a-start.md)'s rule.
- **How it showed:** On the simulated disk. A file had been cut short, and its start served as the segment. While room was short and its `.rest` could not be read, the store punched holes where its records lay.
- **Cause:** A `.rest` that could not be read passed for one that has no segment.
- **Fix:** Such a file is hollowed only if its `.rest` is known to be empty.
- **Test:** `nor_is_its_start_hollowed_in_a_full_pool_while_its_rest_cannot_be_read`.
- **Cost:** None.
- **Attacked:** It was only read. [The list of tests](../../testing.md) has the finds.
