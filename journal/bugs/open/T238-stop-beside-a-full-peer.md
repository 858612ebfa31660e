# T238: when a full node's peer stops, its other peers refuse 404s and digests

- **State:** open. It came with [every peer's no](../../decisions/every-peers-no.md); `16d6c9c3` passes the case.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** A listener that a full node had dialled stopped cleanly. A ready node with room, linked to both, refused every 404 and digest for the 60 s that were watched. By reading, older stamps are refused until that listener is back, the full node has room, or they expire.
- **Cause:** A full node can prove no debt, so it rightly doubts those stamps, and nobody overrules a doubt at first hand.
- **Fix:** None. An asker that was linked to each departed debtor until it left, and keeps no debt of it, could overrule the remark. But a remark does not say whose debt it is for, or whether it is for a bad sector, so that needs a new message.
- **Test:** The case `clean_stop_beside_a_full_peer_ends_all_absences` is expected to fail.
- **Failed attempts:** None was built.
