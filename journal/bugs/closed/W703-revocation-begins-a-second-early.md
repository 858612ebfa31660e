# W703: `revoke --from` with `--until` voided up to a second that it was to spare

- **State:** fixed.
- **How it showed:** With `--from 2090-01-01T00:00:01Z`, the void began at 00:00:00.
- **Cause:** Without the register the start was rounded down, as a grant's is.
- **Fix:** Both ways round up.
- **Test:** `a_revocation_without_the_register_spares_all_that_is_stamped_before_its_start`.
