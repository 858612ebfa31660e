# W1215: payments that had crossed a full peer became dead letters

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** The only peer was full, and the node beyond it had everything within seconds. From 40% to all became letters.
- **Cause:** A comparison along a circuit never counted, and no receipt comes that way.
- **Fix:** It counts as any other, once the far end has said along the same circuit that it has synced.
- **Test:** The case `payments_delivered_across_a_full_peer_become_dead_letters`.
