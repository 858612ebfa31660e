# L80: a segment that was put back as `draft`, `N.rest` or `N.gap` got the all-clear

- **State:** fixed. It was left of L75.
- **Found by:** the attack on the fixes of the store.
- **How it showed:** The store never read the file, vouched for its folder, and later removed or overwrote it.
- **Cause:** A name that the store uses was taken for a file that it had made.
- **Fix:** It looks at what the file holds. A mark must be empty, and a `.rest` have its header or no record. Any other withholds the all-clear, and becomes foreign before it would be removed.
  A crash leaves a `draft` that looks just like a segment. So one is removed only if its segment has all its records. Else it goes into quarantine, or becomes foreign if no name in the folder tells its number.
- **Test:** The store's `misnamed.rs`.
- **Cost:** After a crash during a rewrite, the start reads that segment and its draft once.
- **Left:** A file that is put in the place of `roll`, `synced`, a `.count` or a `.reach` counts as damage to that.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
