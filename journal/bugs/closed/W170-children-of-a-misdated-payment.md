# W170: punctual children of a misdated payment became two transactions, or crossed without it

- **State:** fixed. It came with the fix of N51.
- **Found by:** testing of the clients.
- **How it showed:** A parent was dated 2 h ahead. All 20 of its children on Tidewire came back as second transactions, and all 20 on the legacy network crossed with no parent. So did a chain that at once spent one that was dated 2 h behind.
- **Cause:** No envelope lasts as long as a payment that is dated so far ahead may cross, so bridges noted none. And a misdated ancestor left at once, and so reached another bridge before its envelope did.
- **Fix:** A child names such an envelope if its parent has no other. A misdated ancestor and its descendants leave only 5 s after the last such payment was admitted.
- **Test:** The case `child_of_a_payment_dated_ahead_doubles`, also with `--chain`; `a_child_names_a_parent_that_is_dated_hours_ahead_which_leaves_only_once_it_has_spread`.
- **Cost:** Those 5 s. A bridge whose node gets the envelope later still can double them, as with any late payment.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
