# T1600: a chain of saved and new payments went one link at a time

- **State:** fixed. No release has had it. The fix of [T1601](T1601-chain-with-anothers-links.md) has replaced this one.
- **Found by:** a test of the fix of [W1402](W1402-saved-payment-hides-equal-ones.md).
- **How it showed:** A program gave every second link to `submit`, and the others to `wrap` and `submit_transaction`. At a sound node 50 ms away, with a clock error of 20 s, 746 of 1,000 ended `Outdated`. 0.3.0 paid all in 1 s.
- **Cause:** That fix kept all saved transactions out of a batch that has the tag, and their descendants with them.
- **Wrong guess:** That such a chain only costs round trips. Its stamps age in the queue meanwhile.
- **Fix:** A submitter remembers the IDs that it has wrapped, and those may go in either kind of batch. The tag does harm only on a transaction that its maker is also sending as new. Another client that has made the same bytes has a payment of its own, and is rightly told `taken`. All 1,000 are paid in 2 s.
- **Test:** The case `chain_of_saved_and_new_payments_goes_one_at_a_time`. `also_among_saved_transactions` in `clients/tests/equals.py` now has another submitter make some of its saved transactions, so that batches are still split.
- **Cost:** A program that calls `wrap` keeps up to 40,000 IDs.
