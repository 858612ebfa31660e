# H701: the guide's way to revoke without the register did not work

- **State:** fixed.
- **How it showed:** It said to take `--account` and `--until` from `tidewire status`. That shows only the busiest account, with no sponsor or end, and `--json` has milliseconds, which `--until` refuses. An owner in a hurry may revoke the wrong account, and that cannot be undone.
- **Fix:** That of [H700](H700-old-register-spares-a-leaked-key.md), which prints the flags.
- **Test:** `a_grant_that_the_register_has_lost_fails_the_revocation_and_is_named_with_the_flags_that_revoke_it`.
