# T40: busy for as long as the only peer is full

- **State:** fixed.
- **How it showed:** In a story. A node's only peer fills while clients offer it 1,000 tx/s. It says `busy` for its uplink, which is idle.
  At 100 tx/s from then on, it accepted for a second or so in every 20, for all of the 130 s that were run. At 1 tx/s it accepted again after 20 s, and so it did within 5 s of the peer's getting room.
  If the peer was full before any load, all was accepted.
- **Cause:** A full peer answers probes, but sends no receipts. If it has only just stopped taking bodies, that looks like a line that has turned thin, and clients get a window.
  What has no receipt fills that for 20 s, and each client that is turned away prolongs it (`Uplink::refused`).
- **Fix:** The node stops blaming its uplink once all the peers whose word counts say that they have no slots and are not behind, next to no bodies have been taken lately,
  and a probe has found each of their links empty over 1.5 s after the last receipt (`flood/first_hop/watch.rs`). The window then lapses. No message is new.
- **Who could fake it:** Only all outbound peers together, or all peers of a node that has dialled nobody. The node then accepts while they take nothing, as it does if they are silent or forge receipts.
  Their word alone does nothing while bodies are on the line.
- **Test:** `a_node_whose_only_peer_fills_during_a_burst_soon_accepts_again`, and `so_does_one_with_several_and_all_that_it_accepts_arrives_once_they_have_room`.
  `a_peer_that_says_what_a_full_one_would_does_not_lift_the_window` fails if the word alone is believed.
- **Cost:** What it accepts meanwhile is on its own disk alone until a peer has room, as when its peers were full from the start. It can still say `busy` for a few seconds as they fill.
