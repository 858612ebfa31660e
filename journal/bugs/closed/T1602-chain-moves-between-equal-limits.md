# T1602: the packages moved a chain between equal limits on bytes

- **State:** fixed. The Rust client had it as [T1603](T1603-submit-moves-between-equal-limits.md).
- **Found by:** a test of the rule that moves a chain to a node whose limit is a tenth higher.
- **How it showed:** Two nodes had the same `bytes-per-second`. A chain of 1,200 links of growing size went to and fro, and some grew too old, as in [T276](T276-spare-node-spoils-a-limited-chain.md).
- **Cause:** Each node's limit was turned into a time for one payment, by the average size of the last batch that this node had refused. So the node that had seen smaller payments seemed faster.
- **Fix:** The packages keep the limits themselves, on transactions and on bytes, and compare nodes for payments of one size.
- **Test:** The case `chain_moves_between_equal_limits_on_bytes`.
