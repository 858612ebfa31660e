# W2048: a gap that opens during a rest binds no peer

- **Kind:** Wrong answers
- **Summary:** If a payment's only holder dies while it delivers to a slow node that is resting, only that node refuses. Its peers deny the payment, where they would otherwise refuse too.
- **State:** open. It is what is left of [W2044](../closed/W2044-rest-silences-a-gap.md), and came with [resting](../../decisions/resting.md).
- **Found by:** reading that fix for its limits.
- **Cause:** Its diallers have left, and its listeners take it for a stranger.
- **Not built:** To end a rest at any gap. Each dialler that leaves a slow node also leaves it one, and it cannot tell that from a death.
- **Test:** `a_gap_that_opens_during_a_rest_should_bind_the_peers_too` is expected to fail.
