# W118: a sound `bans.txt` that was written by hand passed for damaged

- **State:** fixed. [H36's fix](H36-damaged-ban-is-lifted.md) had caused it.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** The file had no final newline, or said `192.0.2.7/24`. From its second start the node logged an error, and `verify` exited with 3.
- **Cause:** The copy was in the node's own spelling, and was compared with the file byte by byte.
- **Fix:** The copy has the file's own text, and a file that says the same as its copy is sound.
- **Test:** The case `sound_bans_pass_for_damaged`; `bans_in_an_operators_own_spelling_are_no_damage`.
- **Cost:** None.
