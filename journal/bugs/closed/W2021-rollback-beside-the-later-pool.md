# W2021: a rollback beside the later pool leaves no doubt

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A pool went back to a snapshot, and the later one was kept in the node's folder. Beside a new peer, the node denied 100 of 200 accepted payments, and logged nothing.
- **Cause:** The replicas knew a replacement by a new tag or by the mark. A snapshot has the same tag, and no mark is made if the later pool is there.
- **Fix:** Every replacement raises a number in the new file `pool-replaced`.
- **Test:** The case `rollback_beside_the_later_pool_is_denied`.
