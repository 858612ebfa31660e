# T227: a file with one payment and no index cannot be imported away from its pool

- **Kind:** Stops, warnings and costs
- **Summary:** A file with one payment and no index is imported only with its pool's `format` beside it.
- **State:** open.
- **Found by:** the attack on the fixes for import.
- **How it showed:** Status 3, and nothing is sent.
- **Cause:** Any bytes fit some secret. So without a second witness, an intact record is the same as a damaged one of another pool, and to send it could make up a payment.
- **Fix:** None is possible for such a file. The error now says to put the pool's `format` beside it, with which it imports.
- **Test:** The case `segment_with_one_payment_is_called_damaged` is expected to fail.
- **Cost:** That step.
- **Failed attempt:** `2d40cc95` sealed such a segment at a clean stop, so that its index was the second witness. The case passed. It was taken back, since it does nothing after a crash, and has a stop wait for the compactor and several more syncs.
