# T1862: an upgrade beside a copy of the pool stops 404s

- **Kind:** `not_ready` without need
- **Summary:** If a node of 0.3.0 that dials nobody is upgraded with a recent copy of a pool in its data folder, it and its peers refuse 404s and digests until that is removed or has expired.
- **State:** fixed. It came with the cure of [W1483](W1483-peer-without-its-pool-vouches.md), which is a wrong answer and so stays.
- **Found by:** a test of the changes to the pledge and to replicas.
- **Cause:** A folder of 0.3.0 has no list of replicas, so any other pool in it counts as one that was replaced. Only a peer that the node dials can vouch for that.
- **Fix:** The node [reads the other pool](../../decisions/losses-without-ids.md#reading-what-is-aside). If that is sound, and the present one has all of it, no peer has to vouch.
- **Test:** The case `upgrade_beside_a_copy_of_the_pool_stops_404s`.
