# T234: `submit` died of a signal that it was started to ignore

- **State:** fixed. The fix of [W316](W316-unnamed-at-a-signal.md) caused it.
- **Found by:** testing of the clients' fixes.
- **How it showed:** As a script's background job, it paid 2 of 6 lines and ended at Ctrl-C.
- **Cause:** It installed its handlers over `SIG_IGN`.
- **Fix:** It leaves an ignored signal alone. So does `examples/wallet.py`, which has no test of that.
- **Test:** The case `submit_dies_of_a_signal_that_is_ignored`.
- **Cost:** One `unsafe` call of `sigaction`.
