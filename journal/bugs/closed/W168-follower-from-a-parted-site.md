# W168: a follower that moved from a parted site was not told that payments had expired unread

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** As [W167](W167-checkpoint-of-a-cut-off-node.md), but its node had a peer on its side of the cut.
- **Cause:** That node took itself for whole. The new one had deleted the payments, and so could not compare their range with the checkpoint.
- **Fix:** A pool keeps the digests of its last 131,072 expired slices in memory (`store/src/bygones.rs`). It compares those with another pool's checkpoint, and says `overdue` if they differ, or if a restart has lost them.
  What had expired before the checkpoint was taken is in no checkpoint, and a site that is parted for so long cannot know of it.
- **Test:** The case `follower_from_a_parted_site_is_not_told`; `store: a_pool_tells_whether_what_has_expired_since_anothers_checkpoint_was_in_that_one` and the next.
- **Later:** Checkpoints under 12 s old were taken on trust, so a follower that moved at once was not told. That branch is gone: `node: so_is_one_that_moves_within_seconds_if_something_has_expired_meanwhile`. A follower that moved every 2 s among three real nodes under load, with a `ttl` of 20 s, was never warned in a minute.
- **Cost:** Up to 5 MB. A follower that moves to a node that has restarted or was new since its checkpoint is warned though it may have missed nothing.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
