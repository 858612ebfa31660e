# W69: a child stayed listed before its parent after the clock was put right

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A node and one of its two peers were two minutes ahead. It admitted a child of the other without the parent, and later listed that parent last.
- **Cause:** A tie counted for the clock, so the parent passed for expired.
- **Fix:** [The one rule](trusting-the-clock.md#one-range-of-times). Half of the votes are enough to have a parent waited for, also after they have left.
- **Test:** The case `child_stays_listed_before_a_parent_that_came_late`, and `protocol: a_node_that_has_accepted_by_a_clock_that_is_ahead_admits_no_child_before_its_parent`.
- **Cost:** That of [W68](bug-W68-refuted-clock-admits-orphans.md).
