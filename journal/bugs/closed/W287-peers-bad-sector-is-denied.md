# W287: a payment in a linked peer's bad sector was denied

- **State:** fixed.
- **Found by:** Testing of what the known issues left out.
- **How it showed:** Beside a second outbound peer, a node gave 404, `clock` and short digests while the holder itself gave 503.
- **Cause:** The holder's doubt of its own pool was overruled, as in [W286](W286-sure-peer-overrules-a-debt.md).
- **Fix:** The same.
- **Test:** `nobody_overrules_a_doubt_at_first_hand`; on real nodes, `payment_in_a_peers_bad_sector_is_denied`.
- **Cost:** Its peers refuse in the stamps that it cannot read.
- **Failed attempts:** None.
