# T1603: the Rust client moves a chain between equal limits on bytes

- **State:** fixed.
- **Found by:** a test of the rule that moves a chain to a node whose limit is a tenth higher.
- **How it showed:** With a spare 0.4 s away and a clock error of 20 s, 24 to 272 of 1,200 links of growing size failed. One node takes them all. The tester saw it in 5 runs of 5, and in 2 of 5 with 0.3.0.
- **Cause:** `Pace::note` in `crates/client/src/network/pace.rs` turned each node's limit into a time for one payment, by the sizes in the last batch that this node had refused.
- **Fix:** It keeps the limits, and compares nodes for payments of one size, as the packages do since [T1602](T1602-chain-moves-between-equal-limits.md).
- **Test:** The case `submit_moves_between_equal_limits_on_bytes`; `limits_on_bytes_are_compared_for_payments_of_one_size`.
