# T200: a full node does not fetch a damaged payment again

- **State:** open.
- **Found by:** checking a record of clients' requests against the promises.
- **How it showed:** 45 s after the damage, a payment that the node had accepted gave 503 and its repeat `busy`, though a linked peer held it. Nothing is denied.
- **Cause:** A full pool has overshot its limit, so the loss makes no room. And a full node takes nothing at all.
- **Fix:** None yet. The protocol would have to know which IDs or slices were lost, and compare, fetch and admit those while it is full.
- **Test:** The case `full_node_never_mends_what_it_accepted` is expected to fail.
- **Cost:** Until expiry makes room, or `max-pool-size` is raised.
- **Failed attempt:** `c017696f` let the pool take from peers until it had its size from before the loss. The case still failed, as did three runs with live traffic. The likely reason is that the backlog takes that room first.
