# W1781: `pay` paid a blank line

- **State:** fixed.
- **Found by:** a test of the fix of [W1264](W1264-pay-pays-empty-terms.md).
- **How it showed:** `echo "$terms" | tidewire pay`, with a variable that was not set, paid a line end and exited with 0.
- **Cause:** Only input of no bytes counted as empty.
- **Fix:** `pay` also refuses a line end alone. `submit` takes one, since a binary payload may be any bytes.
- **Test:** The case `pay_pays_a_blank_line`.
