# H36: damage that leaves `bans.txt` well formed lifts a ban

- **State:** fixed. Bans change only by command, and [both copies are sealed](../../decisions/small-files.md) (`a_ban_outlasts_damage_that_leaves_the_file_well_formed`, and the test after it).
- **State at `c1710f9c`, which the rest describes:** fixed, but for a file that loses whole lines at its end. It was so before [H33](H33-damaged-bans-stop-the-start.md) was fixed, too.
- **How it showed:** The lowest bit of each of the file's 27 bytes was flipped in turn. After 9 of those flips a real node started without its ban: that had run out, or was on another subnet. A ban is to outlast a restart.
- **Cause:** Operators and 0.1.0 change the file and not its second copy, so a file that parses outranks the copy, which is then brought up to date.
- **Fix:** A file is damaged too if it differs from its copy in just one to four bytes, or is that copy cut within a line. The node then has the bans of both, and logs an error.
- **Test:** The case `damaged_ban_is_lifted_silently`; the node's `a_ban_outlasts_damage_that_leaves_its_line_well_formed`.
- **Cost:** An edit of a few digits adds the new ban and does not lift the old one. `tidewire peers unban` does.
- **Still open:** A file that is emptied, removed, or cut at the end of a line is byte for byte what an operator leaves who lifts those bans by hand, or what 0.1.0 writes. Nor does its time of modification tell, since a cut sets that too.
  So the node cannot both obey the one and withstand the other. It obeys, and now warns of each ban that is so lifted. `so_it_should_if_the_file_loses_whole_lines` is expected to fail, and the audit's `nicked` meets it now and then. Nothing more was tried.
