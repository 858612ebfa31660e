# W127: beside a peer whose clock was stepped forward, the last minutes of a payment were denied

- **State:** fixed.
- **Found by:** testing of the core.
- **How it showed:** A holder's clock was stepped forward by 35 s, with 40 allowed. A node that came back was ready, and answered 404 for the last 29 s of a payment that the holder still served.
- **Cause:** What was left of [W84](W84-wrong-clock-closes-stamps.md). A node left out what had expired by a peer's wall clock, but that peer's expiry ignores a step. The same followed when its own clock had been set back.
- **Fix:** It leaves out only what the peer has surely dropped. A peer says by [Keeping](../../../docs/protocol.md#expiry) when its expiry lags its clock, and its lead is measured from the node's own expiry.
- **Test:** The case `stepped_peer_closes_the_oldest_stamps`, and `protocol: nor_does_a_step_within_what_is_allowed`.
- **Cost:** Feature 4,096. Beside a peer of an earlier release whose clock is ahead, the oldest stamps differ in each comparison.
