# W348: a network of one denied its payments while it started afresh

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** From its start until the import came to a payment, that got 404, and its repeat `clock`. An interrupted import left it so.
- **Cause:** With no peer to catch up with, any pool counted as whole.
- **Fix:** While an earlier pool lies in its folder, it denies no stamp up to `max-clock-error` after that was moved there (`state/set_aside.rs`). That ends when the pool is removed, which the runbook does only after a complete import, or when all in it has expired. The node stays ready.
- **Not built:** A word from `import` that it is done, which would be a new route. And a second node on another port for the import, which the steps of earlier releases would not use.
- **Test:** The case `lone_node_denies_while_starting_afresh`.
- **Cost:** If a damaged pool is kept, those stamps get 503 until they expire.
