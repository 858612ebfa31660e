# T99: a listener at its cap stops a sound peer's 404s

- **State:** fixed for 404s, since [the question decides](../../decisions/every-difference.md#leaving-linked-peers-to-the-question). For digests it is part of [T68](../open/T68-one-liar-of-two.md). `9969ad98` does not have it, and `203d670a` does.
- **Found by:** the attack on the fixes of delivery. It is older than those.
- **How it showed:** It was offered a fifth more than its `--max-upload`, with 2% of late stamps. A peer that has two whole outbound peers besides refused every 404 until 5 s after the load.
- **Cause:** An honest form of [T68](../open/T68-one-liar-of-two.md). A node whose uplink is limited refuses its peers' probes, to spare its line (`relay/receive.rs`). Its first hop also gets the late stamps from it before anyone else.
  In the trace that peer's record was mute and held nothing else. One that sends old stamps and will not say what it holds is just what the holder of a backlog behind a thin line looks like, so all stamps are unproven (`readiness/owing.rs`).
- **Tried:** Nothing but that trace. The capped node could answer its first hops' probes. But most probes leave history out, so each answer would end the 503 before a backlog had shown, and it would have to be shown first that this denies nothing.
- **Test:** The case `capped_listener_stops_a_peers_404s` now passes.
