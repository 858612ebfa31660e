# W200: a copy that had ended while the node was down was denied if the start could not read it

- **State:** fixed. [L15](L15-removed-while-being-copied-back.md)'s last fix had made one failed read enough for it.
- **Found by:** the attack on the fixes of the store.
- **How it showed:** 404 for 5 s, or for as long as the reads failed, for payments in a whole file under its own name.
- **Cause:** A partial file that could not be read or opened passed for unchanged.
- **Fix:** It goes into quarantine, unless this run has read it and it has not been written to since.
- **Test:** The case `finished_copy_is_denied_after_a_failed_read`, also with `--lasting`; `nor_is_a_copy_that_has_ended_meanwhile_and_cannot_be_read`.
- **Cost:** A partial file that gets a bad sector leaves its stamps in doubt after the next start.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
