# W195: damage to `format` raised no alert

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** A bit of `pool/format` was flipped under a running node. It logged that and mended it, but `tidewire_pool_damage_total` stayed at 0.
- **Cause:** Only segments were counted.
- **Fix:** That metric and the status count `format` too. It has a count of its own in the store, since no record is lost by it, and so no cursor or proof should end.
- **Test:** The case `damaged_format_raises_no_alert`, and `store: that_is_counted_once`.
- **Left:** Junk in `synced` or `roll` under a running node is not looked for, and so not counted.
- **Cost:** None.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
