# W264: a named payment was denied after a loss of power

- **State:** fixed.
- **Found by:** testing of the store.
- **How it showed:** A peer named 18 payments and delivered them. Eight seconds later the site lost power, and the holder stayed down. All 18 got 404.
- **Cause:** A name left `state` 5 s after its payment had come, on the guess that this was synced by then. It could take minutes. A settled debt left at once.
- **Fix:** The saver compares each record with the last. If it lacks any name or debt, the pool is synced first (`state/superseded.rs`). If that takes over 100 ms or fails, the record is saved with the old evidence beside the new, and again without it once a sync has succeeded.
  The rule needs no word from the protocol, so it covers every way in which evidence can end.
- **Test:** `node: debts_and_missing_ids_leave_the_record_only_once_the_pool_is_synced`, and the case `named_payment_is_denied_after_a_power_cut`.
- **Cost:** In a heal most saves shrink a debt, and so sync the pool. New evidence can be saved 100 ms later. After a crash during a slow sync, a node may owe the same peer twice, until that peer is back.
- **Not built:** To let the save wait for the sync without limit. A hung pool would then have kept new debts off the disk, which is the same bug the other way round.
