# W19: `submit` said `invalid` of a payment that was accepted

- **State:** fixed.
- **How it showed:** The OK was lost, the stamp grew too old, and the new envelope broke the rule on a parent's age. Status
  1, and no ID.
- **Cause:** The verdict on the last envelope was taken for one on the payment.
- **Fix:** If a later envelope is invalid, the client goes back to the one before, and ends with its OK or with
  `Unconfirmed`. `examples/wallet.py` had the same flaw.
- **Test:** `a_payment_is_not_invalid_because_its_second_envelope_is`.
- **Cost:** None.
- **Attacked:** by reading for other ways to `invalid`, which found [an upload that is cut short](H11-uploads-livelock.md).
  The test fails without the fix.
