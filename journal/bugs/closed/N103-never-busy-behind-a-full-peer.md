# N103: a node with a slow uplink behind a full peer was never `busy`

- **State:** fixed.
- **Found by:** Testing of delivery.
- **How it showed:** At twice its `--max-upload`, a node accepted all of 60,000 payments, and 17,800 were missing 30 s after the last. At four times, with a `ttl` of 90 s, 66,758 of 120,000 expired undelivered. A thin line, a cap at the full peer and `--first-hops 0` did the same.
- **Cause:** `busy` went by receipts. What leaves by pulls gets none, and a circuit's pulls were not counted at all.
- **Fix:** `flood/uplink/pacer.rs` holds clients to the pace of a peer or circuit that keeps losing ground. On real nodes half is accepted, with a p99 of 7 s, or 10 to 12 s with `--first-hops 0` and 12 s with the cap at the full peer.
- **Test:** `busy::pulled`, and the case `capped_node_behind_a_full_peer_is_never_busy`.
- **Failed attempts:** See [the decision](../../decisions/pacing-by-pulls.md).
- **Cost:** Unless its own cap binds, the node takes 8 s or more to notice. What it accepts meanwhile is late ([T2](../open/T2-accepted-before-noticing.md)).
