# W191: `adopt` mended damage without a word, and called a damaged payment expired

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A segment had been removed and a bit flipped. After `adopt`, nothing told of that: not its output, the node's log, the metric or `verify`.
- **Cause:** It kept no log, and took whatever had left the pool during its run for expired.
- **Fix:** It logs as a node does, and ends with a warning if it has met damage. It counts what has expired once that is mended.
- **Test:** The case `adopt_hides_damage`, which CI runs.
- **Cost:** None.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
