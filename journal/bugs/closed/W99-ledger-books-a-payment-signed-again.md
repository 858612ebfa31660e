# W99: `ledger.py` booked a payment twice if it was signed again

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A sponsored payment was signed again with the same serial number, as the guide advises, and got two rows.
- **Cause:** The ledger knew a payment by its whole payload, whose signatures cover the stamp.
- **Fix:** With `--sponsored` it knows one by the payer's key and the serial number. Both guides say so. Nothing in a payload shows its kind, so that takes an option, which the case now passes.
- **Test:** The case `ledger_books_a_payment_that_was_signed_again_twice`, which CI runs.
- **Cost:** None.
