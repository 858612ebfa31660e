# L12: one parent stamped far ahead stopped every bridge

- **State:** fixed.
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
- **Attacked again:** that still let an attacker halve a payment's life, with a stamp an hour early. A bridge makes such a stamp
  too, for a payment that is dated ahead, but its envelope arrives while the stamp is fresh, and nobody can fake when the bridge's
  own node admitted it. So an envelope now counts only if it is held for a whole `ttl` from the payment's time, or from its admission
  if that is earlier. Every payment is thus held for an hour after the last moment at which it may cross, unless it is dated ahead and
  has had its `ttl`. Tests: `an_attacker_who_is_first_to_wrap_a_payment_does_not_shorten_its_life`, the one after it, and two
  properties in `envelope.rs`.
- **Cost of that:** a payment that is dated over two minutes ahead may be wrapped again by a bridge whose node got it over a minute
  late, as after a partition or on a new node. A child of it that crosses later may then become two transactions as well.
- **Attacked a third time:** only by reading `lasts`, which found no hole.
