# Bugs of a design that is held back

These were found in [the switch from debts to gaps](../../decisions/holding-back-gaps.md), which is in the history and not in the product. Each file gives its state in `9730092b`.
When the switch returns, they go to `open` or `closed`.
