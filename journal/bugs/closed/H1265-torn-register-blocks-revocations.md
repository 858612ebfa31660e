# H1265: one write on a full disk blocked every later revocation

- **State:** fixed.
- **Found by:** trying the release as a new user would.
- **How it showed:** `grant` failed on a full disk, and left part of a line. Every `revoke` then refused the register. `revoke` also did nothing from a read-only copy of the key's folder.
- **Cause:** A failed write was not undone, and the register had to be writable before anything was sent.
- **Fix:** A failed write is cut back. The first digits of a last line, as a crash leaves them, are passed over with a warning, since nobody has seen that grant. A revocation that cannot be entered stands, and its line is given on standard error.
- **Test:** The cases `grant_on_a_full_disk_blocks_every_revocation` and `commands_tell_what_became_of_a_payment`.
- **Attacked:** The first fix knew a whole line by its length, so one cut of 379 passed for a revocation (`register_torn_at_a_revocations_length_blocks_revoke`).
