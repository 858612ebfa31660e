# T40: busy for as long as the only peer is full

- **State:** fixed.
- **How it showed:** In a story. A node's only peer fills while clients offer it 1,000 tx/s. It says `busy` for its uplink, which is idle.
  At 100 tx/s from then on, it accepted for a second or so in every 20, for all of the 130 s that were run. At 1 tx/s it accepted again after 20 s, and so it did within 5 s of the peer's getting room.
  If the peer was full before any load, all was accepted.
- **Cause:** A full peer answers probes, but sends no receipts. If it has only just stopped taking bodies, that looks like a line that has turned thin, and clients get a window.
  What has no receipt fills that for 20 s, and each client that is turned away prolongs it (`Uplink::refused`).
- **Fix:** A batch that a peer has not asked for on an idle link [no longer counts](T75-busy-for-dropped-orphans.md). With nothing taken for 1.5 s the window is suspended, and it is back with the first batch that a peer takes.
- **Test:** `a_node_whose_only_peer_fills_during_a_burst_soon_accepts_again`.
- **Cost:** What is accepted while all peers are full is a backlog, as after a cut.
- **Failed attempt, undone:** The window lapsed once all outbound peers said that they had no slots, and probes found the links empty. That cured the story. But where the line really was thin, the node took all that was offered while they were full,
  and with one peer it went on doing so after that had room: 1,000 tx/s through a line for 310, of which the last came over 3 minutes after the load had ended. Without the attempt that took 1 s.
  It also accepted more than reached an inbound peer that had room. `a_node_still_says_busy_once_its_peer_has_room_again` keeps the first.
