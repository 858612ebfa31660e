# T237: the restart of a full peer stopped a healthy node's digests

- **State:** fixed. It came with [every peer's no](../../decisions/every-peers-no.md), and was in no release.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** One of a node's three outbound peers was full, and restarted. No node was away, and yet digests were refused for the 60 s that were watched.
- **Cause:** A full node settles no debt. Once the debtor was back it kept a debt with counts to itself, but still gave one of mere fingerprints as a doubt at first hand.
- **Fix:** It tells no debt whose debtor is back, since that speaks for itself as if it had never left.
- **Test:** `a_full_peers_restart_stops_no_digest_once_its_peers_are_back`; on real nodes, `restart_of_a_full_peer_ends_digests`.
- **Cost:** None.
- **Failed attempts:** None.
