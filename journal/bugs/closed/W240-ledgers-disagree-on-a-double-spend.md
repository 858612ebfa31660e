# W240: two example ledgers booked different payees of a double spend, and said nothing

- **State:** fixed.
- **Found by:** using the product as a ledger would.
- **How it showed:** A payer signed each of 20 serial numbers for two shops, at two nodes. The digests matched, but `ledger.py --sponsored` at the two nodes booked different payees for 19 or 20 of them.
- **Cause:** It booked whichever came first, and took the other for the same payment signed again. Nodes share no order.
- **Fix:** The books are a function of the set of transactions. For each payer and serial number the least ID is booked, other terms go to `conflicts`, and each is reported. The guide says [what a relay does not decide](../../../docs/developers.md#what-a-relay-does-not-decide).
- **Not chosen:** To book neither is as independent of order. But a payer could then cancel a payment at any later time, by signing its number again. The least ID has the earliest stamp, so a booking is final once all earlier stamps have expired.
- **Test:** The case `two_ledgers_disagree_on_a_double_spend`, which also opens books of the earlier form.
- **Cost:** A booking can be withdrawn. Books from before have no trace of the rivals that they skipped, and learn of those only by reading the pool again: `DELETE FROM place`.
