# N51: after one misdated payment, none of its descendants reached the legacy network

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A wallet on Tidewire spent its last payment each time, and dated one 61 minutes back. None of the ten after it crossed.
- **Cause:** The bridge left that one out, as it should, and the legacy node dropped the children of what it lacked.
- **Fix:** The bridge remembers the misdated payments in its node's pool, and sends them ahead of a recent descendant. They are not recent on their way back either, so nothing loops.
- **Test:** `but_it_goes_ahead_of_a_recent_descendant_that_the_legacy_network_would_drop`, and the case `one_misdated_payment_ends_a_chains_crossing`.
- **Cost:** A request to the node for each such ancestor.
