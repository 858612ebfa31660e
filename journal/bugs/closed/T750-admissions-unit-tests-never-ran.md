# T750: the unit tests of admission never ran

- **State:** fixed.
- **How it showed:** The file built a struct without one of its fields, and yet the crate compiled.
- **Cause.** `6bb3088f` rewrote `admission/mod.rs` and its tests, and dropped the line `mod tests;`.
- **Fix.** The line is back, and [three tests were mended](../../changed-tests.md#the-unit-tests-of-admission). No other `tests.rs` lacks its line.
- **Test:** Those thirteen.
