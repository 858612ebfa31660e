# T1470: a crowded network does not come back from a power cut

- **Kind:** Late payments
- **Summary:** If all nodes of a network with 32 links start together under load, on processors that have little to spare, next to nothing is delivered and no node becomes ready.
- **State:** open. No OK is lost. With 8 links the same network recovers.
- **Found by:** a trial of slow nodes and collapses.
- **Cause:** [Traced](../../decisions/common-restart.md). Evidence for each of a listener's links, and saving it, takes all its time.
- **Since:** [Saving takes less](../../decisions/cost-of-evidence.md), which does not cure it. Starting with few links has not been built.
- **Test:** The case `crowded_network_never_returns_from_a_power_cut`.
