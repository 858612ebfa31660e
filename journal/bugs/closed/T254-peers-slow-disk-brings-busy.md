# T254: after one `until=relayed`, a peer's slow disk made a sound node `busy`

- **State:** fixed. It was a regression of the fix of [L84](L84-holder-has-not-synced.md), which had named it as a cost. No release had it.
- **Found by:** testing against a record of clients' requests.
- **How it showed:** A node with one peer took 1,000 plain payments a second. While that peer's syncs took 2 s, it refused 60%.
- **Cause:** Every later receipt on that link waited for a sync, and receipts are the clock of the uplink.
- **Fix:** Once a sync has taken 0.1 s, the receipts that wait for it go ahead three times in a row. The origin counts that only for batches that no payer waits for. They come again after the sync.
- **Test:** `node: but_its_receipt_does_not_wait_for_a_slow_disk`, `protocol: a_receipt_that_goes_ahead_of_a_slow_sync_counts_only_if_no_payer_waits`, and the case `peers_slow_disk_makes_a_sound_node_busy`.
- **Failed attempts:** At first they went ahead twice, as for an orphan. A peer that could not sync then stayed a first hop: with three of five so, 55% of `until=relayed` took a second or more, against 3% before and now.
  To send them only after 0.4 s, so that such a peer would look late, made that 100%, and some were `false`.
- **Not built:** To send both always, which would double the acks of every healthy link.
- **Cost:** Payers that wait for `relayed` can still be slowed by `busy` while no peer can sync. An origin of `16d6c9c3` takes the first for `relayed`. That is all that its release promises, and what it gets from its own kind.
