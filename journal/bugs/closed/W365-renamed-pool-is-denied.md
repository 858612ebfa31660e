# W365: renaming a pool that was set aside brought 404s for what it held

- **State:** fixed. It was a hole in the fix of [W348](W348-lone-node-denies-while-starting-afresh.md).
- **Found by:** testing of the operator's tools.
- **How it showed:** A network of one had started afresh, and the old pool got another name in the same folder. The node at once denied its payments, and doubted them again after a restart.
- **Cause:** It watched only the paths that it had found at its start.
- **Fix:** It also looks for those folders' inodes under any name (`state/set_aside.rs`).
- **Not built:** Holding the folder open, which would keep a volume from being unmounted. Opening each folder as a pool again, which fails while `import` has it locked.
- **Test:** The case `renamed_pool_is_denied`.
- **Cost:** None.
