# L25: a peer promised to keep a pool that its clock would expire early

- **State:** fixed.
- **How it showed:** A node's only peer had accepted by a clock that was an hour ahead, and so went on deleting by it. It confirmed a handover, the pool was removed, and the payments were gone an hour before their time.
- **Cause:** A peer keeps things until they expire by its own clock, and the node that stopped did not look at that.
- **Fix:** A promise does not count if the peer's clock is over `max-clock-error` ahead of both the node's wall clock and its reckoning.
- **Test:** `protocol: a_peer_whose_clock_would_expire_the_pool_early_is_not_counted`.
- **Cost:** Beside such an outbound peer, a stop takes 4 s and warns. So does one whose own clock has been behind since a long downtime.
- **Attacked:** Real nodes gave the all-clear within 0.4 s with either clock 115 s ahead or behind, and with one 55 s behind and the other 55 s ahead.
