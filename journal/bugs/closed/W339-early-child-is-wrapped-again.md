# W339: a restarted bridge doubled a chain that began with a payment dated ahead

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** All 11 payments got two transactions.
- **Cause.** It ignored an envelope that was stamped five minutes ahead, though that was its payment's own time, and wrapped it anew with a parent that had since become recent.
- **Fix.** An envelope counts if it is stamped no later than its recent payment is dated.
- **Test.** The case `restarted_bridge_doubles_an_early_child_of_a_payment_passed_over`.
- **Cost.** None.
