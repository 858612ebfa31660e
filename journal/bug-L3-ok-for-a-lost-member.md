# L3: a batch that waited said `accepted` for what damage had taken

- **State:** fixed.
- **How it showed:** A repeat was judged, its batch waited for the parent of another member, and a read meanwhile dropped the repeat as damaged. The same could happen during `until=relayed`.
- **Cause:** The verdict was passed on however old it was, and "not held" passed for "not yet synced".
- **Fix:** [One place](../docs/store.md#what-an-ok-rests-on) decides each OK, after every wait. Unless the store has been sound throughout, it reads the transaction back.
- **Test:** `node: confirming.rs`.
- **Cost:** Repeats are read from their file, and no longer from memory. While a segment is damaged, so is everything that is accepted.
- **Attacked:** By reading only: every wait is followed by the check, and a salvage cannot take anything out of the pool. Nothing was found.
