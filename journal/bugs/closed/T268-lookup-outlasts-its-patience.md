# T268: `lookup` outlasted its patience at a dead node

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** After one 429, `--patience 2s` took 50 s. T244's first fix caused it.
- **Cause.** It added `Retry-After` to the patience for any setback.
- **Fix.** Only further 429s within that time are excused.
- **Test.** The case `lookup_outlasts_its_patience_at_a_dead_node`.
- **Cost.** None.
