# T238: when a full node's peer stopped, its other peers refused 404s and digests

- **State:** fixed. It came with [every peer's no](../../decisions/every-peers-no.md), and was in no release.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** A listener that a full node had dialled stopped cleanly. A ready node with room, linked to both, refused every 404 and digest for the 60 s that were watched.
- **Cause:** A full node can prove no debt, so it rightly doubts those stamps, and nobody overrules a doubt at first hand.
- **Fix:** A node tells each peer that has a caveat which runs have handed over to it (`readiness/inherited.rs`). That peer keeps their debts, and does not hold them against this node.
- **Test:** `stopping/beside_a_full_peer.rs`, with two controls, and the case `clean_stop_beside_a_full_peer_ends_all_absences`.
- **Cost:** The message `Inherited`, of at most 257 bytes, which earlier releases skip.
- **Left to [T33](T33-unproven-for-a-lifetime.md):** A node that the debtor did not hand over to, or that has restarted since.
- **Wrong guess:** That an asker could overrule the doubt if it had been linked to the debtor to the end, and kept no debt of it. The debtor may have shown its last payments only to the full node. Nor is the key enough, since a later run may have the same.
