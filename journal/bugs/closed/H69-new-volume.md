# H69: a listener that started afresh on a new volume left its peer unready until expiry

- **State:** fixed. Since [only proof settles a debt](../../decisions/who-settles-a-debt.md), the node is ready after 30 s, and its digests wait for expiry, which is T33.
- **Found by:** the attack on [where a node runs](../../decisions/where-a-node-runs.md), which caused it.
- **How it showed:** It was killed while a peer fetched its backlog, and came back in its container with a new, empty volume.
- **Cause:** Another volume in the same boot was taken for another node.
- **Fix:** That holds only if the folder is the same, and so a clone. Otherwise the folder's age decides, as it did before.
- **Test:** The case `new_volume_is_never_known_again`, and `protocol: a_debtor_with_an_address_of_its_own_settles_it_in_a_new_container_with_a_new_volume`.
- **Cost:** [W47](W47-debt-settled-behind-a-balancer.md) stays open for two listeners on one machine.
