# T109: a segment's own file passed for another once it could not be opened

- **State:** fixed.
- **Found by:** The attack on the fix of W201, which had caused it.
- **How it showed:** A running node lost its access to a segment that has a `.rest`. It reported damage, and refused 404s until the access was back.
- **Cause:** The inode of one file was compared with the number that stands for both.
- **Fix:** Both names are looked up, and joined in the same way.
- **Test:** The case `own_joined_file_passes_for_another`, which CI does not run.
- **Cost:** None.
- **Attacked:** Not yet. [The list of tests](../../testing.md) has the finds.
