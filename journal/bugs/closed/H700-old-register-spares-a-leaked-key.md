# H700: with a register from a backup, `revoke` succeeded and the key still paid

- **State:** fixed, for grants that a node named by `--api` has seen used since its start.
- **How it showed:** The register was older than a renewal. `revoke --sponsor` made the first grant void and exited with 0. The next payment was accepted.
- **Cause:** It went by the register alone, and each renewal has a new account.
- **Fix:** It then asks its nodes for the grants in use, and fails with the flags that revoke each that the register lacks. It does not revoke those by itself: a status is not signed, so a lying node could have it void a sound sponsor.
- **Test:** `a_grant_that_the_register_has_lost_fails_the_revocation_and_is_named_with_the_flags_that_revoke_it`.
