# W1360: a void payment whose parent was too old got `void`, and not `invalid`

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** The answer told the wallet to pay again through another sponsor, with the same parent, which no node would take.
- **Cause:** The API looks for voids, but only the protocol checks a parent's age.
- **Fix:** The API leaves such a payment to the protocol.
- **Test:** `a_void_payment_whose_parent_is_too_old_is_invalid`.
