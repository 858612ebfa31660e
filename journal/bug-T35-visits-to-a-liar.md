# T35: a visit lets a former outbound liar keep a node from being whole

- **State:** fixed for a pause, an absence, a stop and `--outbound 0`, and open in the cases below. It came with the fix of [T33](bug-T33-unproven-for-a-lifetime.md). No answer is wrong, and nothing is lost.
- **How it showed:** In a story. A node with one slot visits a debtor that describes and never delivers, and is paused for 1 s.
  It was unready for 35 s, and 40 minutes later still not whole. With the debtor out of reach it was whole after 0.4 s.
  A stop during such a visit had no all-clear after 5 s, though the honest peer held the payment. With `--outbound 0` the node visited too, and that alone made it unready for 35 s.
- **Cause:** A visited peer counts as an outbound one for readiness and for the handover. So the liar can do all that it could in a slot, and leaves a new debt each time.
- **Fix:** With `--outbound 0` nobody is visited. In a handover a visited peer counts as an inbound one. And if another outbound peer is whole, a visit that is not delivering ends just before a lapse,
  and none begins during a pause or a catch-up (`readiness/visit.rs`). The node is then where it is between any two visits: what was unproven stays so, and the debtor is visited again.
- **Test:** `a_node_that_is_to_make_no_outbound_link_visits_nobody`; `a_pause_during_a_visit_is_soon_over` and the three after it.
- **Still open:** A visit goes on if it is delivering, if no other outbound peer is whole, while the node is full or lags, and once a catch-up has timed out. It may then be the way to the only holder, and to disbelieve it could deny what that has.
  A ban ends the visits. `a_node_that_visits_a_liar_while_it_is_full_is_whole_once_it_has_room` is expected to fail.
- **Cost:** A node that is restarted with `--outbound 0` keeps its unproven stamps until the debtor dials it, or they expire. A lapse puts off an honest debtor's visit until the node has caught up.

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
