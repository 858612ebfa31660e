# L4: a child was accepted before an ancestor that came back was synced

- **State:** fixed.
- **How it showed:** A child waited for an ancestor that damage had taken, and was accepted as soon as that was back in memory. Nobody asked for a sync.
- **Cause:** The sync of a child covers what lies before it, and what is fetched again lies after it.
- **Fix:** A child waits until the last promoted parent is synced, and asks for that sync.
- **Test:** `node: confirming.rs`.
- **Cost:** Up to one more sync and 50 ms for a child, after damage.
- **Attacked:** Its test fails if a child does not wait for the sync. A salvaged parent is promoted like one from a peer, and so is covered.
