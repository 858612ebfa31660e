# W1404: a wallet's error left no way to send the same bytes, or hid an earlier try

- **State:** fixed.
- **Found by:** tests of the clients, and of networks with an owner.
- **How it showed:** The READMEs say to pass an `Unconfirmed`'s `transaction` on. It had none, and `Wallet.pay` returns no submission, so the only way on was a second payment. And if the try after a void was rejected, `pay` said that the payment would not spread, though a ledger may have had the first.
- **Cause:** Only a submission had the bytes. `pay` kept the void in mind for the sponsors' errors, and not for the nodes'.
- **Fix:** `Unconfirmed` and `Voided` carry their `transaction`. After a void, each error that would say "nothing was done" gives way to the void. Rust's `sent` lists the void envelopes too, and `pay_noting` shows each before it leaves.
- **Test:** The case `wallets_unconfirmed_lacks_its_transaction`; `what_is_unconfirmed_comes_with_its_transaction` and `a_rejection_after_a_void_is_a_void` in `clients/tests/paying.py`.
