# W135: what a dialler had shown to a returning node was dropped once others had met its counts

- **State:** fixed.
- **Found by:** [the search with an oracle](../../../docs/simulator.md#the-search-with-an-oracle).
- **How it showed:** In seed 208700. A restored node denied 118 payments 4 s after its return. A dialler had shown them, and died.
- **Cause:** What an inbound peer leaves unproven was dropped as soon as an outbound one vouched. The promises allow that only after 30 s.
- **Fix:** It is kept for those 30 s.
- **Test:** `protocol: what_an_inbound_peer_has_left_unproven_counts_after_a_return`.
- **Cost:** Up to 30 s of `not_ready` for those stamps.
