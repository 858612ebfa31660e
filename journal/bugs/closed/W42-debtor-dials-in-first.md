# W42: a debt ended when its peer dialled in before it was dialled

- **State:** fixed. It has been shown only in a story.
- **How it showed:** A listener that had left a debt restarted with a new key, and dialled the node, which then dialled it. The node answered 404 at once for a payment that the listener had shown it and not delivered.
- **Cause:** A node that has caught up opens no stamps with a stranger, so the inbound link passed for covered. The outbound link then gave it the debtor's address, and a debtor that is covered owes nothing.
- **Fix:** A link that turns out in this way to be a debtor's has all stamps opened, as when its pseudonym shows that.
- **Test:** `protocol: a_debtor_that_dials_in_with_a_new_key_before_it_is_dialled_has_yet_to_be_covered`.
- **Cost:** One more comparison with such a peer.
- **Attacked:** In the random stories of [W46](W46-debts-and-a-clock-that-is-behind.md), and 296 with right clocks, in which either end takes a new key and dials first. Nothing was denied. Its test fails with the fix undone.
