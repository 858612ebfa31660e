# T35: a visit lets a former outbound liar keep a node from being whole

- **State:** open, except with `--outbound 0`. It came with the fix of [T33](bug-T33-unproven-for-a-lifetime.md). No answer is wrong, and nothing is lost.
- **How it showed:** In a story. A node with one slot visits a debtor that describes and never delivers, and is paused for 1 s.
  It was unready for 35 s, and 40 minutes later still not whole. With the debtor out of reach it was whole after 0.4 s.
  A stop during such a visit had no all-clear after 5 s, though the honest peer held the payment. With `--outbound 0` the node visited too, and that alone made it unready for 35 s.
- **Cause:** A visited peer counts as an outbound one for readiness and for the handover. So the liar can do all that it could in a slot, and leaves a new debt each time.
- **Fix:** With `--outbound 0` nobody is visited. No more was tried: to disbelieve a visited peer could deny what only an honest one holds. A ban ends the visits.
- **Test:** `a_node_that_is_to_make_no_outbound_link_visits_nobody`. `a_pause_during_a_visit_is_soon_over` is expected to fail.
- **Cost:** A node that is restarted with `--outbound 0` keeps its unproven stamps until the debtor dials it, or they expire.
