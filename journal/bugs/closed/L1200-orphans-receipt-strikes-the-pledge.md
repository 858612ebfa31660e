# L1200: children that a peer had only as orphans expired without a word

- **State:** fixed.
- **Found by:** a test of the core.
- **How it showed:** A cut-off node's line came back thin for some seconds, and then failed for a `ttl`. The ancestors became dead letters. The 20 children that had been accepted meanwhile were deleted with no log, counter or letter.
- **Cause:** A receipt for an orphan was doubled only on a link that had brought an AckNow. On any other it looked like one for what is admitted.
- **Fix:** It is always doubled. A peer that does not say by a feature that it does so strikes nothing by its receipts. See [the decision](../../decisions/letting-go.md).
- **Test:** The case `children_that_a_peer_had_as_orphans_expire_without_a_word`, and `a_receipt_that_does_not_say_admitted_is_given_twice_to_any_peer`.
- **Cost:** Two bytes for each such receipt.
