# W644: a dialler's samples turned its lasting gap into a wait

- **State:** fixed before gaps replaced debts, so no release had it.
- **Found by:** [a search](../../decisions/searching-for-losses.md) that plays the same worlds on debts and on gaps.
- **How it showed:** Its payments were denied 30 s after its death.
- **Cause:** Any samples passed for a description of its pool, though they covered only the zones of the listener's echo.
- **Fix:** They do only if the dialler has marked nothing as unlisted.
- **Test:** `protocol: losses::a_dialler_that_has_given_samples_and_was_never_compared_leaves_more_than_a_wait`.
