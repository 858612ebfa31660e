# W72: a listener with only inbound peers renewed its proof by empty pings

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** With no fault, it denied what its only peer had held for 10 to 14 s.
- **Cause:** A node probed only outbound peers.
- **Fix:** Without an outbound peer it probes its inbound ones in turn, and they count in every rule. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `listener_never_asks_its_inbound_peers`, and `protocol: a_listener_without_outbound_peers_asks_its_inbound_ones`.
- **Cost:** About one probe a second for each peer, in place of pings. Strangers that are half of such a node's peers can stop its denials.
