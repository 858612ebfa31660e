# N65: a full node with a cap announced its submissions for ever, and starved the repair

- **State.** Fixed.
- **Found by** the search of small worlds, with the best linked node full.
- **How it showed.** A node with `--max-upload` accepted 160 payments of 60 kB in one moment, each of which spent the last 64, and was then full. Two minutes later its only peer held 5. With room it took 72 s.
- **Cause.** The flood brought them out of order, so the peer dropped most as orphans, and sent no receipt. A full node announces again what has none. That filled the cap, and the pulls that would have brought them in order never had a turn.
- **Fix.** It begins no such round while its cap is holding up pulls (`relay/mod.rs`, `uploads.rs`).
- **Test.** `ferry_stops::a_full_node_does_not_keep_announcing_what_its_peer_is_waiting_to_pull`. It was not run on real nodes.
- **Cost.** While any peer fills such a node's cap with pulls, its submissions without a receipt are left to the sweeps.
