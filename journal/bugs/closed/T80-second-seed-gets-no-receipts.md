# T80: of two listeners that only a dialler joined, one was `busy` for good

- **State:** fixed. It was in 0.1.0.
- **Found by:** testing of the core.
- **How it showed:** With no fault. Two seeds that did not name each other each took 300 payments a second, and one node dialled both. One seed refused nine in ten.
- **Cause:** A dialler asks nobody for anything while its former upstream peer is still pushing. It took its present one for that too, so the other seed's submissions came only by the repair, with no receipts.
- **Fix:** Only a former upstream peer counts.
- **Test:** `first_hop::two_listeners_that_only_a_dialler_joins_both_get_their_receipts`, and the case `second_seed_is_busy_for_good`.
- **Cost:** None.
