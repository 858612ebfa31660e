# N49: a legacy payment that did not fit an envelope never crossed

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** One with 65 parents was logged as unable to cross, and its child crossed without it. So was one whose parents' IDs took it over the size.
- **Cause:** The envelope named every parent.
- **Earlier fix:** It names the latest that fit, and the bridge submits it only once its node has accepted all the others. The payload names them all. Another node may admit it before a parent that it does not name.
  A payment that is itself larger than a transaction has no envelope. To split it would take a format that every ledger must learn, so that was not tried. Within the rule, by which a payload is the payment byte for byte, no fix is possible, since a transaction has at most 65,536 B. It is logged.
- **Its cost:** None.
- **Fix:** Only our own stand-in allowed such payments. It now takes 62,966 B and 64 parents, which always fit, and a bridge refuses to start with larger limits. It holds back the descendants of a payment that cannot cross all the same. Unnamed parents are deleted: [the bridge's second design](../../decisions/bridge-without-a-clock.md).
- **Test:** The case `bridge_runs_though_payments_could_not_cross`; `the_descendants_of_a_payment_that_cannot_cross_are_held_back` and the next; `the_largest_payment_has_room_to_name_the_most_parents`.
