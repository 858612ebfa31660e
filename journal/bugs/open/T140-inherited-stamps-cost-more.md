# T140: inherited stamps more than double the overhead

- **State.** Open.
- **How it shows.** Busy wallets that all inherit one stamp cost about 12 B a transaction in the story, and 5 B with their own stamps. The aim is twice at most.
- **Cause.** A node that has yet to receive any of them compares by the tree, which has no parity, and then pulls by filters for a second. [One walk](../../decisions/one-walk.md) has the figures.
- **Test.** `one_stamp::busy_wallets_that_inherit_one_stamp_cost_little_more_than_with_their_own` is expected to fail. It fails for real beyond three times.
- **Tried.** Nothing that aims at it. The test still failed with [one budget](../../decisions/one-budget.md) for comparisons and pulls, which was taken back. Asking by sums for future stamps might help.
