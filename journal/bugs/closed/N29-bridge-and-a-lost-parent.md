# N29: one lost parent stopped a bridge from wrapping anything

- **State:** fixed.
- **How it showed:** Damage took the only copy of a parent from a bridge's node. No payment crossed to Tidewire after that, related or not.
- **Cause:** The node is [not ready](N22-lost-parent-holds-up-the-rest.md) until that parent is back or has expired, and the bridge waited for it. A payment may wait for only half as long.
- **Fix:** The bridge also wraps if its node has caught up and has room. If it is `partial`, its peers first get 15 s to mend it. An envelope that descends from a lost one no longer counts as carrying its payment,
  so that is wrapped anew. Otherwise each child would get `busy`, and they would fill the queue.
- **Test:** `a_parent_that_is_lost_for_good_holds_up_neither_strangers_nor_its_descendants`, and the two after it.
- **Cost:** Those descendants get a second envelope, which a ledger counts once. A partial listing takes a look-up for each parent that is not in the bridge's index.
- **Failed attempt:** Pages leave out those descendants. But they say `more` until the parent is back, so they do not show when all else has been read.
- **Attacked:** With a status that stays `partial`, as for a file that cannot be read. The bridge waited for good, and now does for 15 s. The test edits the status, and has no such file.
