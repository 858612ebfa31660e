# T140: inherited stamps more than double the overhead

- **Kind:** Stops, warnings and costs
- **Summary:** While busy wallets inherit one stamp, overhead can be two and a half times the usual. *No fault needed.*
- **State.** Open.
- **How it shows.** Busy wallets that all inherit one stamp cost about 12 B a transaction in the story, and 5 B with their own stamps. The aim is twice at most.
- **Cause.** A node that has yet to receive any of them compares by the tree, which has no parity, and then pulls by filters for a second. [One walk](../../decisions/one-walk.md) has the figures.
- **Test.** `one_stamp::busy_wallets_that_inherit_one_stamp_cost_little_more_than_with_their_own` is expected to fail. It fails for real beyond three times.
- **Tried.** The test still failed with [one budget](../../decisions/one-budget.md) for comparisons and pulls, which was taken back.
  With `56ba99af`, which asks by sums for future stamps even in a calm network, the story keeps its aim. Its gain is real: 12.4 B become 9.7, and the usual 5.26 only 5.33.
  But it stays removed, since it broke three of the 580 stories that were run on it. In `nor_any_of_a_backlog_that_was_stamped_ahead`, nodes do not become fully synced in time. `a_listener_that_dies_beside_a_busy_slice_leaves_nothing_unproven` fails too, and a story of `forwarding.rs` loses its set-up. None was traced.
