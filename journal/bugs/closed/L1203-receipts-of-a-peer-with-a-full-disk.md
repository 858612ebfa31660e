# L1203: receipts of a peer with a full disk cost the dead letters

- **State:** fixed.
- **Found by:** following up a lead of an earlier test.
- **How it showed:** The only peer gave receipts for 20 payments that it could not write, and was restarted. They expired at no other node, and left no trace.
- **Cause:** A receipt or a comparison says what a peer has admitted, which may be only in its memory.
- **Fix:** Those signs wait until the peer has answered a question that it answers only once all is synced. See [the decision](../../decisions/letting-go.md).
- **Test:** The case `receipts_of_a_peer_with_a_full_disk_cost_dead_letters`, and the tests in `driver/witnesses.rs`.
- **Cost:** Two small messages for each sync, of which a peer makes about four a second for all who ask.
