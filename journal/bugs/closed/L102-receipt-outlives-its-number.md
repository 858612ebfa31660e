# L102: a receipt that had waited four minutes for a sync could pass for another batch's

- **State:** fixed. It came with the fix of [L84](L84-holder-has-not-synced.md), and no release had it.
- **Found by:** the attack on the fixes of receipts, by reading. It was not shown on real nodes.
- **How it showed:** It would have been `relayed: true` for a batch that the peer had not synced.
- **Cause:** Receipts have 16 bits, and a busy gateway uses them all in 262 s. A peer kept one for as long as its sync hung.
- **Fix:** It gives none that has waited over a minute.
- **Test:** `a_receipt_is_not_given_once_its_number_may_be_another_batchs`.
- **Cost:** None, since its sender has long forgotten it.
