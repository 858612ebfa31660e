# W10: a child was admitted before its parent, just as the clock was refuted

- **State:** fixed.
- **How it showed:** A new node whose clock was ahead listed a child before a parent that had not expired.
- **Cause:** The time moved back at once, and the span of stamps that are alive only at the next tick. Meanwhile the parent passed for expired.
- **Fix:** The span moves back with the time, before any input is handled. While [inbound peers' word waits](W11-stranger-revives.md), a parent that it would bring back is waited for.
- **Test:** `a_new_node_whose_clock_is_refuted_admits_no_child_before_its_parent`, and the story after it.
- **Cost:** A division for each input.
- **Attacked:** Held. A chain of 20 came in order in 96 stories: four errors of the clock, one or three peers, inbound or outbound.
