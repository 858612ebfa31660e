# T73: a bridge passes one payment with over 64 parents a second

- **State:** fixed. It came with the fix of [T63](bug-T63-bridge-stays-behind.md).
- **Found by:** the attack on that fix.
- **How it showed:** Of a chain of 200 a second in which such payments recur, 70 a second crossed.
- **Cause:** Each waits for the answer to the batch that has its parents. With over 1,000 held, they were looked at only once a second.
- **Fix:** Those that wait only for that answer are looked at as soon as it has come.
- **Test:** The case `held_chain_passes_one_sweep_a_second`, which CI does not run.
- **Cost:** All that are held are gone through for each such payment. See [H62](bug-H62-one-payer-stops-the-bridge.md).
