# T73: a bridge passes one payment with over 64 parents a second

- **State:** fixed. It came with the fix of [T63](T63-bridge-stays-behind.md).
- **Found by:** the attack on that fix.
- **How it showed:** Of a chain of 200 a second in which such payments recur, 70 a second crossed.
- **Cause:** Each waits for the answer to the batch that has its parents. With over 1,000 held, they were looked at only once a second.
- **Fix:** Those that wait only for that answer are looked at as soon as it has come.
- **Test:** The case `held_chain_passes_one_sweep_a_second`; `a_chain_that_crosses_one_by_one_does_not_wait_for_the_many_that_are_held_behind_it`.
- **Cost:** All that were held were gone through for each such payment, until [H62](H62-one-payer-stops-the-bridge.md) was fixed.
