# T85: while a backlog left a capped seed, what was new reached only one dialler

- **State:** fixed. It came with that rule, and was in no release.
- **Found by:** the attack on [the new rule for `busy`](../../decisions/busy.md).
- **How it showed:** Ten payments a second took 37 to 51 s to the other two.
- **Cause:** While the cap held back pulls of a backlog, each new batch was sent once and kept from the stream.
- **Fix:** A load whose copies take under a quarter of the cap is relayed as ever. A heavier one is kept from the stream only if it has children, or fills the line.
- **Test:** `busy::stories::a_light_load_reaches_every_dialler_while_a_backlog_leaves`, and the case `backlog_stops_live_relay_at_a_capped_seed`.
- **Cost:** A heavier load with children still waits for the backlog at peers that have no other way, which is [N26](N26-thin-uplink-between-peers.md).
