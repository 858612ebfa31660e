# T140: inherited stamps more than double the overhead

- **State.** Open.
- **How it shows.** Busy wallets that all inherit one stamp cost about 12 B a transaction in the story, and 5 B with their own stamps. The aim is twice at most.
- **Cause.** A node that has yet to receive any of them compares by the tree, which has no parity, and then pulls by filters for a second. [One walk](../../decisions/one-walk.md) has the figures.
- **Test.** `one_stamp::busy_wallets_that_inherit_one_stamp_cost_little_more_than_with_their_own` is expected to fail. It fails for real beyond three times.
- **Tried.** The test still failed with [one budget](../../decisions/one-budget.md) for comparisons and pulls, which was taken back.
  With `56ba99af`, which asks by sums for future stamps even in a calm network, the story keeps its aim. It was removed unproven: it adds a range to every probe, which also raises the cost that the story compares with, and the other tests were not run on it.
