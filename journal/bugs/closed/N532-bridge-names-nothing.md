# N532: a bridge logs only a count of the payments that it leaves behind

- **State:** fixed.
- **Found by:** reading.
- **Cause:** A misdated payment, and one whose transaction expired while all bridges were down, were only counted.
- **Fix:** The bridge logs the ID of each, and the reason, in both directions. It deletes nothing: the payment stays in the network that accepted it.
- **Why it is not carried:** Its stamp would be one that no node takes. Any other stamp depends on a bridge's clock, so two bridges would make two transactions, and one that had crossed and expired would live again.
- **Test:** The case `bridge_does_not_name_what_it_leaves_behind`.
