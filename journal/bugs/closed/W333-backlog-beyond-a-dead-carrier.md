# W333: a backlog that was crossing a full node was denied 20 s after that node died

- **State:** fixed for a node's own peer. [W344](W344-backlog-beyond-two-full-nodes.md) was left. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** A node had pulled 2,150 of 10,000 payments along a circuit when its carrier was killed. After 21 s, or 10 s after a restart, it gave 404s and a digest without the rest.
- **Cause:** A circuit's far end is no witness, so all that was kept of what it had shown was a timer.
- **Fix:** A circuit's fingerprints are kept like a peer's. Once it has begun on a backlog, they are part of its carrier's debt (`readiness/uncrossed.rs`). So they are saved, and are proven if the backlog comes another way.
- **Test:** `nor_is_it_once_its_carrier_has_gone_until_it_has_come_another_way`, and the case `backlog_beyond_a_dead_full_node_is_denied`.
- **Cost:** A carrier that goes for good amid a crossing can leave [T33](T33-unproven-for-a-lifetime.md).
- **Attacked:** The first fix forgot a circuit 20 s after its holder had died, and let the carrier's handover excuse that debt. It is now kept while the carrier doubts, and cannot be inherited. Each has a story beside the first.
- **Not built:** To keep only the stamps would have been shorter, but nothing could then have proven them.
