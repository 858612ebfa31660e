# T150: a torn write in prepared space can keep a node unready until expiry

- **State:** fixed.
- **Found by:** cutting a real node's power under load, with some unsynced sectors arriving and others not. It showed once in 367 cuts.
- **How it shows:** The start reports damage, and that a parent is lost. `/readyz` is then 503 until that parent expires or is submitted again, though it was never confirmed. Nothing is lost or denied.
- **Cause:** A record begins under four bytes before a sector's end, and that sector does not arrive. So few bytes of filler do not count as a tear, so the unconfirmed children behind the record are kept.
- **Fix:** Filler up to the end of a sector shows a torn write, however little of it there is. The writer keeps a record that matches it by chance out of prepared space.
- **Test:** The case `torn_write_passes_for_a_lost_parent`, `a_torn_write_is_no_damage_however_little_of_its_record_is_missing` and `damage_to_a_record_that_begins_like_the_filler_is_no_torn_write`.
