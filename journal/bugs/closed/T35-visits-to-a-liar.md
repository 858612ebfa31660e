# T35: a visit let a former outbound liar keep a node from being whole

- **State:** fixed. It came with the fix of [T33](T33-unproven-for-a-lifetime.md). No answer is wrong, and nothing is lost. Its part about the all-clear [has gone with that](../../decisions/a-stop-claims-nothing.md): a stop during such a visit still waits its 4 s, but does not warn if an honest peer holds the pool.
- **How it showed:** In a story. A node with one slot visits a debtor that describes and never delivers, and is paused for 1 s.
  It was unready for 35 s, and 40 minutes later still not whole. With the debtor out of reach it was whole after 0.4 s.
  A stop during such a visit had no all-clear after 5 s, though the honest peer held the payment. With `--outbound 0` the node visited too, and that alone made it unready for 35 s.
  Since [one of two peers is no minority](../open/T68-one-liar-of-two.md), the visit alone stops the 404s of a node with one slot, with no pause.
- **Cause:** A visited peer counts as an outbound one for readiness and for the handover. So the liar can do all that it could in a slot, and leaves a new debt each time.
- **Fix:** Beside another outbound peer, a visited one is not waited for after a short pause, and its claim alone does not put it ahead. That is safe now that every denial takes its own "no", and its debt stays. With `--outbound 0` nobody is visited. The stamps that it shows stay unproven, which is [T68](../open/T68-one-liar-of-two.md).
- **Test:** `a_pause_during_a_visit_is_soon_over` and `a_node_that_is_to_make_no_outbound_link_visits_nobody`.
- **Cost:** A node that is restarted with `--outbound 0` keeps its unproven stamps until the debtor dials it, or they expire.
- **Failed attempt, undone:** A visit that was not delivering ended just before a lapse, if another outbound peer was whole, and a stop counted a visited peer as an inbound one. That cured the story.
  But in 27 of 54 stories with an honest debtor, the node then denied what only that held after a pause or damage, where it had not: for 3 to 7 s, or to the end if the debtor then died.
  One is kept (`what_only_an_honest_peer_that_is_being_visited_holds_is_not_denied_after_a_pause`). The part for the stop went too, since its all-clear no longer asked a peer that may be the only honest one.

## A visit was mistaken for the link in a slot

- **State:** fixed, also for a pin's link, which was mistaken in the same way.
- **How it showed:** In stories, where the visited address leads to several listeners and the dialer dials it during the visit.
  When all links fell silent, a subtraction in `Dialer::tick` overflowed, which is a panic where overflow is checked.
  When a lost peer came back, the visit was closed instead of the stand-in, so a node with one slot kept two links.
- **Cause:** `cut_off`, `welcomed` and `rotate` find a slot's link by its address, and did not leave visits out.
- **Fix:** All three ask `Link::is_auxiliary`.
- **Test:** `a_silent_visit_is_not_counted_as_the_link_in_a_slot_at_the_same_address` and `a_visit_does_not_make_way_instead_of_a_stand_in_at_the_same_address`. The one after them shows the case in `rotate`.
  `a_pin_does_not_make_way_instead_of_a_stand_in_at_the_same_address` shows it for a pin.
- **Cost:** None.
- **Attacked:** In 253 random stories with no to two slots, balancers, cuts, pauses and restarts during visits. Nothing panicked, a node with no slot dialled nobody, and none kept more than one link beyond its slots. Each was whole once the debtor delivered.
