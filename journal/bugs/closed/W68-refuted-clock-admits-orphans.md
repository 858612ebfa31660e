# W68: one payment before the first link let a refuted clock admit a child without its parent

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A new node that was ahead accepted one payment, and then met three right peers. It served and listed a child ahead of a parent that had minutes to live. It is W10 again.
- **Cause:** The payment began the reckoning at the wrong clock, and peers could not take the time to before the reckoning.
- **Fix:** [The one rule](../../decisions/trusting-the-clock.md#one-range-of-times). A parent is passed over only if it has expired by the earliest time that it may be.
- **Test:** The case `one_early_payment_lets_a_refuted_clock_admit_orphans`, and `protocol: a_node_that_has_accepted_by_a_clock_that_is_ahead_admits_no_child_before_its_parent`.
- **Cost:** While half of its peers say that it is earlier, a node that is catching up waits for parents that have really expired.
