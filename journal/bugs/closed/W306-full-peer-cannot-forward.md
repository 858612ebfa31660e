# W306: lookups made a node deny what lay beyond a full peer

- **State:** fixed.
- **Found by:** Testing against a record of clients' requests.
- **How it showed:** At 10,000 misses a second, 15 of 17 GETs gave 404 half a second after the OK.
- **Cause:** A full node forwards 6,000 IDs a second for each peer, and then says `Unable`, which was passed over as in [W278](W278-unable-counts-as-no.md).
- **Fix:** The same.
- **Test:** `a_dialler_that_could_not_look_has_not_said_no`; on real nodes, `lookups_make_a_node_deny_beyond_a_full_peer`.
- **Cost:** Beside a full peer, or one that catches up, misses beyond 6,000 a second get 503.
- **Failed attempts:** None.
