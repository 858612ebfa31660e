# N49: a legacy payment that did not fit an envelope never crossed

- **State:** fixed for parents. Open for a payment of over 65,526 B.
- **Found by:** testing of the clients.
- **How it showed:** One with 65 parents was logged as unable to cross, and its child crossed without it. So was one whose parents' IDs took it over the size.
- **Cause:** The envelope named every parent.
- **Fix:** It names the latest that fit, and the bridge submits it only once its node has accepted all the others. The payload names them all. Another node may admit it before a parent that it does not name.
  A payment that is itself larger than a transaction has no envelope. To split it would take a format that every ledger must learn, so that was not tried. Within the rule, by which a payload is the payment byte for byte, no fix is possible, since a transaction has at most 65,536 B. It is logged.
- **Test:** `of_more_parents_than_fit_the_latest_are_named`, and the case `legacy_payment_with_65_parents_never_crosses`, which CI runs. `nor_should_a_payment_be_too_large_for_any_envelope` is expected to fail.
- **Cost:** None.
