# W1269: `pay` said "not done" of a payment that ledgers had

- **State:** fixed.
- **Found by:** a test of the clients.
- **How it showed:** The OK was lost, the sponsor was revoked before the next try, and the standby was away. `pay` exited with 1 and no ID, while both nodes fed the payment. The same command succeeded later.
- **Cause:** A void counted as a final refusal.
- **Fix:** It gives 3, with the IDs that a ledger may have seen.
- **Test:** The case `pay_says_not_done_of_a_payment_that_ledgers_have`.
