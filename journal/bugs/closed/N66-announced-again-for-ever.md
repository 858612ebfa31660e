# N66: a capped node announced a large batch again for ever, and its end never arrived

- **State:** fixed. [The new rule for `busy`](../../decisions/busy.md) had caused it, and no release had it.
- **Found by:** the case of [W85](W85-stamps-far-ahead.md).
- **How it showed:** A node with a cap of 100 kB/s accepted 3.2 MB. Its only peer got 193 of the 200 payments, and then only duplicates.
- **Cause:** The batch was kept, and announced again, for as long as it had no receipt. The peer had forgotten its beginning by then, and asked for that again.
- **Fix:** No batch is announced again after 20 s, as before that rule. The repair brings the rest.
- **Test:** That case, and `protocol: a_batch_that_takes_long_to_leave_is_not_announced_again_for_ever`, which failed before.
- **Cost:** The case takes 49 s, where it took 40.
