# W319: `submit` said of a rejected line that it might still spread

- **State:** fixed.
- **Found by:** the table of faults.
- **How it showed:** After a token was refused for a moment, `submit --whole` never got a chain through again.
- **Cause:** The message was the same as for a line that may spread, so the payer went on naming it as a parent. Only the exit status differed.
- **Fix:** The message says that every node has rejected it.
- **Test:** The row `tokens_are_refused` of `clients/tests/faults.py`.
- **Cost:** None known.
