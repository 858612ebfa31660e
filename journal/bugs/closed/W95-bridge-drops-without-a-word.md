# W95: the bridge dropped a misdated payment without the promised line in its log

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A payment on Tidewire that was dated 62 minutes out did not cross, and nothing was logged.
- **Cause:** Only the other direction counted what it passed over.
- **Fix:** It logs those whose time is far from their stamp, and any that have grown too old since it connected.
- **Test:** The case `bridge_drops_a_misdated_payment_without_a_word`, which CI runs.
- **Cost:** None.
