# H51: one run with `--no-discovery` emptied the address book

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** After 2 s with that flag, a node knew only its seed, and found no peer while that was down.
- **Cause:** Such a run did not load the book, and saved its own over it.
- **Fix:** It keeps the entries that it does not use, and saves them with its own.
- **Test:** The case `run_without_discovery_empties_the_address_book`; `a_run_without_discovery_keeps_the_book_for_the_next`.
- **Cost:** None.
