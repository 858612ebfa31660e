# T107: after failed reads the store's own `.rest` withheld the all-clear for good

- **State:** fixed. It was caused by [L80](L80-segment-under-a-wrong-name.md)'s fix.
- **Found by:** the attack on the fixes of the store.
- **How it showed:** Every later stop warned of something that is not the pool's.
- **Cause:** A `.rest` or a draft that cannot be read may be a segment, so it is renamed to `.foreign`. Nothing looked at it again.
- **Fix:** Each start does, and removes one that proves to be the store's own.
- **Test:** The case `own_rest_turns_foreign`; `nor_for_long_is_a_rest_or_a_draft_that_could_not_be_read`.
- **Cost:** The run in which the reads failed still warns at its stop.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
