# W375: `verify` called a sound pool damaged, for good, once an earlier one had been removed

- **State:** fixed. The fix of [W369](W369-retiring-overlooks-a-vanished-pool.md) caused it.
- **Found by:** the audit, in which seven trials failed by it.
- **How it showed:** A pool was removed after a stop, and the node refilled a new one. Every later `verify` said "Damaged", and exited with 3.
- **Cause:** The file `pool-has-vanished` counted as damage, though it says nothing of the pool that is there.
- **Fix:** `verify` lists it, and calls the pool sound. An import of that folder still exits with 3, since that allows giving the machine up.
- **Test:** The case `verify_calls_a_new_pool_damaged`.
- **Cost:** A script that goes only by the status of `verify` does not notice a vanished pool.
