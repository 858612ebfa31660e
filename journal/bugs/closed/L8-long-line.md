# L8: `submit` dropped its input after an overlong line

- **State:** fixed.
- **How it showed:** 2 answers to 100 lines, with the status and message of any one bad line.
- **Cause:** Every error of the reader ended the input, since the rest of a long line would have passed for the next.
- **Fix:** The rest of such a line is skipped. Only a failure to read ends the input, and its message says so. `get` too goes
  on after a bad line.
- **Test:** `a_line_that_is_too_long_costs_only_itself`.
- **Cost:** None.
- **Attacked:** lines of twelve lengths and endings around the limit were all answered. But with `--whole`, one stale
  transaction still ended the input without a word: 66 answers to 1,000 lines. A line that fails for its own stamp or parents
  now costs only itself, and giving up names the last line: `a_transaction_that_no_node_takes_costs_only_itself`.
- **Attacked again:** Held. With ten stale lines and an orphan among 1,000, `--whole` answered every line and took the other 989.
