# W2039: a clock that is ahead gives up a pool that is aside

- **State:** fixed.
- **Found by:** a test of the fixes to the data folder.
- **How it showed:** A node booted with its clock ahead for 4 s. Afterwards it and its peer denied all 100 payments of the pool that it had aside.
- **Cause:** It came with the cure of W2027. What the wrong clock hid counted as expired, and so as back, and that ended the doubt for good.
- **Fix:** The reading begins anew if what it has passed over is alive again, and ends no doubt before a peer is covered.
- **Test:** The case `clock_ahead_gives_up_a_pool_that_is_aside`.
