# L22: segments of another pool were destroyed

- **State:** fixed.
- **How it showed:** The `*.segment` files of a pool that had been set aside were moved into the new pool. They had the only copies of 100 accepted payments. The start cut them to nothing, and the next stop gave its all-clear.
- **Cause:** Each pool's checksums have a secret of their own. So every record of such a file passed for a torn write, or for damage. So did a whole pool under another's `format`.
- **Fix:** A CRC can be run backwards, so a file's first record tells which secret would make it intact. If the next record or the index agrees, the file is [another pool's](../../../docs/store.md#foreign-files). It is renamed to `*.foreign` and never touched again, and [stands in the way of the all-clear](L23-all-clear-overlooks-other-files.md). It is not salvaged, since that pool may have had other rules. The runbook says how to put a whole folder back.
- **Test:** The store's `foreign.rs`; the case `segments_of_another_pool_are_destroyed`.
- **Cost:** Two reads at a start, and before each rewrite. Such a file does not count towards `--max-pool-size`, and only the operator removes it.
- **What was left, and is fixed too:** A damaged first record hid the other secret, so the first 64 are now tried. A file of the very size of the sealed one that it replaced went unnoticed, so the inodes are compared. A read that failed passed for an answer, and now leaves the question open.
  A single record looks just like the pool's own damage, or a torn write. So neither is cut any more: the file is kept as partial for two to three lifetimes, and withholds the all-clear. The tests are the last five of `foreign.rs`.
- **What that costs:** If a start finds nothing intact in a small segment of the pool's own that has a whole record, stops give no all-clear for that long. The node serves and takes payments as ever.
- **Failed attempt:** Keeping such a file in quarantine. The store's seeded faults then found a loss of power that `verify` took for damage (64001728), and quarantines that did not end (64000086, 64001842).
- **Attacked:** With the pool's own first records damaged alike, which showed [L30](L30-own-segment-taken-for-anothers.md).
- **Attacked again:** Real nodes with one payment or a hundred were killed, and given a torn write, a flipped bit, a zeroed page or half a file. All mended themselves. Only damage within the single payment withheld the all-clear, also once that had been fetched again.
- **Since then:** Such a file keeps its name and is never read, as [any other foreign file](../../decisions/only-the-node-writes.md).
