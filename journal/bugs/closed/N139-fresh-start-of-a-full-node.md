# N139: starting afresh at a full node left out what it had accepted

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The import failed after 30 s, and the node lacked 18,000 or 70,000 of its 100,000 payments. It denied none, and the old pool kept them.
- **Cause:** The peers' backlog raced the import for the new pool's room.
- **Fix:** The runbook's steps refuse a pool that is over 85% of `max-pool-size`, before they stop the node, and say to raise that.
- **Not built:** To keep room for a pool that is set aside, as [for what damage has taken](../../decisions/mending-a-full-pool.md). Every node that is over half full would then refuse clients while a damaged old pool is kept.
- **Test:** The case `fresh_start_of_a_full_node_drops_its_oks`.
- **Cost:** Such a node needs a larger size first. One that was cut off from a backlog larger than its free room passes the check, and its import then fails as before, with the old pool kept.
