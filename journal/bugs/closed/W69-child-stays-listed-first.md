# W69: a child stayed listed before its parent after the clock was put right

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A node and one of its two peers were two minutes ahead. It admitted a child of the other without the parent, and later listed that parent last.
- **Cause:** A tie counted for the clock, so the parent passed for expired.
- **Fix:** [The one rule](../../decisions/trusting-the-clock.md#one-range-of-times). Half of the votes are enough to have a parent waited for, also after they have left.
  A node with no such evidence still passes over the parent, or deletes it. If something of that age is admitted after the clock has been put right, the store checks the order of its log as it does after damage.
  The file `expiry` keeps through restarts how far parents have been passed over (`node: a_parent_that_passed_for_expired_some_runs_ago_is_listed_ahead_of_its_child`, which fails without that).
- **Test:** The case `child_stays_listed_before_a_parent_that_came_late`, and `protocol: a_node_that_has_accepted_by_a_clock_that_is_ahead_admits_no_child_before_its_parent`; `store: a_parent_that_a_wrong_clock_took_for_expired_is_listed_ahead_of_its_child`.
- **Cost:** That of [W68](W68-refuted-clock-admits-orphans.md). During the check, children get `busy`.
