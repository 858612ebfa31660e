# T1064: a circuit's gap outlasts the full disk that it went round

- **Kind:** `not_ready` without need
- **Summary:** If a circuit through a node with a full disk ends amid other faults, it can leave a gap that lasts until expiry, though nothing is lost. Nearby nodes then refuse digests, and 404s of those stamps. 0.2.1 was not seen to do that.
- **State:** open. It is a form of [T600](T600-gap-though-nothing-is-lost.md). `tidewire forget gaps` ends it.
- **How it showed:** In the audit's `tumult`, three of six runs ended with such a gap in one node's record, and none of three on 0.2.1 with a debt that refused anything. In the worst, all eight nodes refused 404s for 24 of 100 stamps.
- **Cause:** By reading: such a gap has ranges and no IDs, so only a later circuit along the same way ends it (`readiness/uncrossed.rs`). Once the carrier has room, none is made.
- **Since:** It failed so in the one run on the final code too.
- **Test:** That trial, in some runs. CI does not run it.
