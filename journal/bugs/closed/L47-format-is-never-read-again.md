# L47: a running node never noticed a damaged `format`

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** `pool/format` was emptied, or had a bit flipped, under a running node. That went on accepting and promising to keep, and then could not start. With another pool's folder moved into its place, it accepted 200 payments that got 404 after a restart.
- **Cause:** The check of the files every 5 s asked only whether `format` was there. Nothing asked whether the pool's path still led to the folder that was locked, and the watermark and the roll were written through handles from the start.
- **Fix:** One rule, in `folder/identity.rs`: nothing counts as synced while the next run is known to be unable to find or read it.
  `format` is read at each check, before a promise to a stopping peer, and as the store closes, and is written again unless it is this pool's. Another pool's is kept as `format.TAG.foreign`.
  The path is checked around each sync and before each job. While it leads to no folder, or to another pool's, the node is `busy`, touches nothing there, and serves what it has open. A copy or an empty folder is locked and filled.
  The watermark and the roll are found by their names again.
- **Test:** The case `format_cut_short_is_never_found`, also with `--flip` and `--swap`; the store's `identity.rs`.
- **Cost:** Four `stat`s for each sync. Damage to `format` within 5 s before a crash, or while the node is down, still keeps it from starting.
