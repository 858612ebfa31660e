# H109: an upgrade did not start on a full disk that cannot overwrite

- **State:** fixed.
- **Found by:** testing of the store, as a lead.
- **How it showed:** In the store's tests, a pool of format 1 did not open.
- **Cause:** The conversion had to write the new `format`.
- **Fix:** That is put off as the restoring of a lost `format` is. Meanwhile the store serves and deletes, and renames nothing that the older release would miss.
- **Test:** `a_pool_opens_on_a_full_disk_that_cannot_overwrite_and_is_converted_once_there_is_room`.
- **Cost:** Nothing is sealed or repaired while `format` is amiss.
