# T1862: an upgrade beside a copy of the pool stops 404s

- **Kind:** `not_ready` without need
- **Summary:** If a node of 0.3.0 that dials nobody is upgraded with a recent copy of a pool in its data folder, it and its peers refuse 404s and digests until that is removed or has expired.
- **State:** open, and no fix has been tried. It came with the cure of [W1483](../closed/W1483-peer-without-its-pool-vouches.md), which is a wrong answer and so stays.
- **Found by:** a test of the changes to the pledge and to replicas.
- **Cause:** A folder of 0.3.0 has no list of replicas, so any other pool in it counts as one that was replaced. Only a peer that the node dials can vouch for that.
- **To try:** Look whether the present pool has the other's last payment. A backup's is there, and a replaced pool's is not until it has come back.
- **Test:** The case `upgrade_beside_a_copy_of_the_pool_stops_404s`.
