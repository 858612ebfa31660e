# W133: a node denied what its only outbound peer was waiting for

- **State:** fixed.
- **Found by:** [the search with an oracle](../../../docs/simulator.md#the-search-with-an-oracle).
- **How it showed:** In seeds 202535 and 1000182. A restarted node was unready, since a dialler had shown it a backlog. Its own diallers denied that backlog.
- **Cause:** With a whole outbound peer it told no doubt, and so did not say that it was behind either.
- **Fix:** It says so for as long as its catch-up waits for an inbound peer, linked or gone, within 30 s of its return.
- **Test:** `protocol: a_node_that_waits_for_an_inbound_peer_says_that_it_is_behind` and `a_node_that_waits_for_a_dialler_that_has_died_says_that_it_is_behind`.
- **Cost:** A stranger that holds up a node for 30 s after its return also stops the denials of those that are fed by it alone.
