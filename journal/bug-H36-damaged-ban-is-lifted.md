# H36: damage that leaves `bans.txt` well formed lifts a ban

- **State:** open. It was so before [H33](bug-H33-damaged-bans-stop-the-start.md) was fixed, too.
- **How it showed:** The lowest bit of each of the file's 27 bytes was flipped in turn. After 9 of those flips a real node started without its ban: that had run out, or was on another subnet. A ban is to outlast a restart.
- **Cause:** Operators and 0.1.0 change the file and not its second copy, so a file that parses outranks the copy, which is then brought up to date.
- **Test:** The case `damaged_ban_is_lifted_silently`, which is expected to fail. Its control passes. The audit's `nicked` meets it now and then.
- **Not tried:** Going by the copy if the file's time of modification is unchanged, as it is after rot and not after an edit. The case would then have to keep that time.
