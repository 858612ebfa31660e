# T1507: no replica can vouch for a loss that is back

- **Kind:** `not_ready` without need
- **Summary:** After a crash and damage to its newest segment, a node and its peers refuse 404s and digests until expiry if all its earlier peers are gone or have such a loss too, if it lost power within 2 s of an OK, or if it has just been upgraded, even if all has come back. `tidewire forget missing` ends that.
- **State:** open. It is the price of [W1500](../closed/W1500-damage-to-the-newest-segment-is-denied.md): release 0.3.0 answered there, rightly or not.
- **Found by:** reading that fix for its limits.
- **How it showed:** Both nodes of a network were killed, and each lost another record. Both held all 101 again, and neither gave a digest in 20 s.
- **Cause:** Neither knows what it has lost, so neither can tell that the other has not lost the same. After a clean stop the slices' digests would tell.
- **Not built:** To save those digests at each sync, which would be work on the path of every OK. Under load they would prove nothing either, since what was in flight at the crash arrives in the same slices.
  After a loss of power, the pledge may lack the last second's OKs, which only a second sync before each would rule out.
- **Test:** The case `two_damaged_nodes_cannot_vouch_for_each_other` is expected to fail. So is `upgrade_beside_a_damaged_pool_refuses`, which came with the cure of W2033, and ends when that pool is removed.
