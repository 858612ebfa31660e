# T1355: lookups side by side passed `reads-per-second`

- **State:** fixed.
- **Found by:** a test of a node at its limits.
- **How it showed:** With a limit of 50 a second, 40 lookups whose bodies followed their heads were all served: 40,000 IDs in 0.3 s.
- **Cause:** The limit was checked at the head, for one read. The IDs were added once the body had come, and that never refused.
- **Fix:** The IDs are charged before any is looked up, and the lookup gets 429 if its customer is beyond the limit by then. One that is turned away as `busy` is no longer charged for its IDs.
- **Test:** `of_lookups_that_were_let_in_together_only_the_first_passes_the_limit`, and the case `lookups_side_by_side_pass_the_limit_on_reads`.

The other limits were read. Both rates of submissions and `open-reads` are checked and charged in one step. A stream's parts are now charged in their order, before their tasks begin.
