# L3: a batch that waited said `accepted` for what damage had taken

- **State:** fixed.
- **How it showed:** A repeat was judged, its batch waited for the parent of another member, and a read meanwhile dropped the repeat as damaged. The same could happen during `until=relayed`.
- **Cause:** The verdict was passed on however old it was, and "not held" passed for "not yet synced".
- **Fix:** [One place](../../../docs/store.md#what-an-ok-rests-on) decides each OK, after every wait. Unless the store has been sound throughout, it reads the transaction back.
- **Test:** `node: confirming.rs`.
- **Cost:** Repeats are read from their file, and no longer from memory. While a segment is damaged, so is everything that is accepted.
- **Attacked:** Four wallets repeated payments that had just been damaged on a real node, alone, beside a waiting child and as parents, while readers found the damage. Each of 319 OKs was true of the disk, and outlasted a kill.
