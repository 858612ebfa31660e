# T254: after one `until=relayed`, a peer's slow disk made a sound node `busy`

- **State:** fixed. It was a regression of the fix of [L84](L84-holder-has-not-synced.md), which had named it as a cost. No release had it.
- **Found by:** testing against a record of clients' requests.
- **How it showed:** A node with one peer took 1,000 plain payments a second. While that peer's syncs took 2 s, it refused 60%.
- **Cause:** Every later receipt on that link waited for a sync, and receipts are the clock of the uplink.
- **Fix:** Once a sync has taken 0.1 s, the receipts that wait for it go ahead twice in a row, which no payer relies on. They come again after it.
- **Test:** `node: but_its_receipt_does_not_wait_for_a_slow_disk`, and the case `peers_slow_disk_makes_a_sound_node_busy`.
- **Not built:** To send both always, which would double the acks of every healthy link.
- **Cost:** An origin of `16d6c9c3` takes the first for `relayed`. That is all that its release promises, and what it gets from its own kind.
