# W1271: `forget missing` accepted a loss, and said that it had given up nothing

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** Damage had taken an only copy. The command turned its 503 into a 404, and printed `has given up nothing`.
- **Cause:** It counted only the IDs that peers had named.
- **Fix:** It also counts what the pool and the pledge list as lost. A loss of unknown size counts as one.
- **Test:** The case `forget_missing_says_that_it_has_given_up_nothing`.
