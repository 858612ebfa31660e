# W174: a sound backup that was renamed over a damaged segment passed for read

- **State:** fixed. Since the fix of [L72](L72-damaged-copy-over-a-sealed-segment.md), the rename alone set it off.
- **Found by:** the attack on the fixes for the losses.
- **How it showed:** For 5 s a lone node denied 20 payments that the backup held.
- **Cause:** The repair filed the backup as a partial file, which leaves nothing in doubt, by what it had read of the damaged one.
- **Fix:** A file that is not what was read goes into quarantine at once.
- **Test:** The case `sound_backup_is_filed_as_read`; `a_sound_copy_over_a_damaged_segment_is_read_before_anything_is_missed`.
- **Cost:** None.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
