# W1405: the example ledger booked a payment twice on a network with an owner

- **State:** fixed.
- **Found by:** a test of the clients, and one that followed the manual as a new user.
- **How it showed:** A payer whose sponsor was revoked paid again with the same terms, as the guide says. `ledger.py` booked both, and the revocation as a third.
- **Cause:** Its key was the whole payload, which there has the signatures and the voucher.
- **Fix:** On such a network the key is the terms and the payer, with or without `--sponsored`, and what has no terms is passed over. It is an index on the payloads as they were always stored, so books of 0.3.0 go on. What those have booked twice stays.
- **Test:** The case `ledger_books_a_payment_twice_after_a_void`.
