# W305: an ID that was proven through a full peer was denied later

- **State:** fixed.
- **Found by:** Testing against a record of clients' requests.
- **How it showed:** A GET gave 503 "it exists". The holder beyond the full peer was killed, and 20 of 20 GETs then gave 404.
- **Cause:** Only a "held" became a name. A forwarded proof is a "known", which was forgotten after 1 s.
- **Fix:** A forwarded proof becomes a name like any other. One from a peer's own names or orphans stops only that ID's 404, or a name that had been written off would stop digests anew wherever a client asked.
- **Test:** `what_was_proven_through_a_full_peer_is_not_denied_once_its_holder_has_gone`; on real nodes, `id_proven_through_a_full_peer_is_denied_later`.
- **Cost:** Such names use the forwarding peer's quota.
- **Failed attempts:** None.
