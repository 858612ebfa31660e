# W364: an old copy of the pool hid that the pool had vanished

- **State:** fixed. It was a hole in the fix of [W349](W349-vanished-pool.md).
- **Found by:** testing of the operator's tools.
- **How it showed:** A network of one had a `pool.bak` in its folder, and started without its volume. It logged no error, and gave 404 for what it had accepted since that copy.
- **Cause:** Any folder with the last pool's tag passed for that pool, set aside. The doubt then ended with the copy's time.
- **Fix:** It passes only if it has come there since the node last saved its state (`state/set_aside.rs`).
- **Test:** The case `old_copy_hides_a_vanished_pool`.
- **Cost:** A pool that is moved aside while its node runs, or before a `tidewire forget`, is also reported as vanished.
