# L12: one parent stamped far ahead stopped every bridge

- **State:** partly fixed. No bridge is stopped any more, but an attacker can shorten the time for which a payment is held.
- **How it showed:** Behind 1,000 children of such a parent, an honest payment did not cross, and was dropped once it was
  half a `ttl` old.
- **Cause:** A child is stamped no earlier than its parent, so the node answered `clock`, and the bridge put it back at the
  front of its queue.
- **Fix:** An envelope that is stamped further ahead than a client may does not count as carrying its payment. The payment is
  wrapped anew if it can still cross, and its children name that. Otherwise they cross without it, as for any parent that
  cannot. So an attacker who is first to wrap an honest payment holds up nothing either.
- **Test:** `the_children_of_a_parent_that_is_stamped_far_ahead_cross_and_hold_nothing_up`.
- **Cost:** Such a parent becomes two transactions, which a ledger counts once.
- **Attacked:** the mirror image worked. An attacker who was first to wrap a payment with a stamp about to expire kept bridges
  from wrapping it, so it could expire before it had spread. An envelope now counts only if it is held for as long as its
  payment may cross: `a_payment_is_wrapped_anew_if_its_only_envelope_is_about_to_expire`.
- **Still open:** an attacker who is first to wrap a payment can have it held only until half a `ttl` after its time. That halves
  the life of a prompt payment. One that reaches the bridges nearly half a `ttl` late may expire before it has spread. An honest
  bridge makes the same envelope of a payment that is dated ahead, so a stricter rule would make two transactions of those. That
  was not tried. `an_attacker_who_is_first_to_wrap_a_payment_does_not_shorten_its_life` is expected to fail.
