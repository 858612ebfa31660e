# L100: an import into another network was complete, if the two had once been one

- **State:** fixed. It was a hole in the fix of [L88](L88-import-into-another-network.md).
- **Found by:** testing of the operator's tools.
- **How it showed:** A node was given a new network by `adopt`, accepted 100 payments, and was retired into a node of `16d6c9c3` that had the old name: `Complete. Imported: 100`.
- **Cause:** That release does not name its network, so any shared transaction counted as proof. But `adopt` keeps the pool.
- **Fix:** A transaction proves nothing unless the source's own data folder shows that it has never been adopted. The other node may have been too, which takes a restart, so only what the source has admitted since that node's start counts.
- **Test:** The cases `import_is_fooled_by_a_shared_payment`, and for both ways round `import_into_a_release_that_does_not_name_its_network`.
- **Attacked:** The first fix took the lack of a mark for proof, but a backup or a moved pool leaves the mark behind. Both were still `Complete`.
- **Not built:** To demand `--same-network` always. A node could then not go back to an earlier release as that release's runbook says.
- **Cost:** The flag is also needed for a backup, after an `adopt`, and if the older node has restarted since the last shared payment. It is still evidence and no proof: a wallet can send the same bytes to two networks.
