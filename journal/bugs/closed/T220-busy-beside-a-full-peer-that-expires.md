# T220: `busy` for good beside a full peer at which payments expire

- **State:** fixed.
- **Found by:** Testing of delivery.
- **How it showed:** 69 to 88% of 1,000 tx/s were refused on an idle line. `c1710f9c` refused none.
- **Cause:** With each segment of room, the peer took a few batches and gave late receipts. The rest passed for a queue, though they left by circuits.
- **Fix:** While all peers are full and circuits pull, receipts give clients no window. The pacer of [the decision](../../decisions/pacing-by-pulls.md) bounds the load. None are refused.
- **Test:** `busy::pulled::a_full_peer_that_has_room_now_and_then_costs_clients_nothing`, and the case `busy_for_good_beside_a_full_peer_that_expires`.
- **Failed attempts:** At first the full peer's own pulls could set the pace, which refused 2 to 3%.
- **Cost:** A line that really is thin is noticed later beside such a peer.
