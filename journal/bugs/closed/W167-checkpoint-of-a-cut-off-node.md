# W167: a follower that moved from a cut-off node was not told that payments had expired unread

- **State:** fixed, and so is [W168](W168-follower-from-a-parted-site.md), which it had left.
- **Found by:** testing of the clients.
- **How it showed:** Its node was cut off, and died. It resumed elsewhere after 0.7 `ttl`, had none of 200 payments, and gave no warning.
- **Cause:** The new node took all that it had admitted by a checkpoint's time for read. The cut-off node had dated its checkpoints by the present, though it knew that it was behind.
- **Fix:** A checkpoint is dated by when its node had last caught up. Until it has in this run it takes none, and as soon as it has it takes another.
  The first form did neither, so a restart wiped out the cut, and a ledger was warned falsely after a heal.
- **Test:** The cases `restart_wipes_out_the_cut_for_followers`, `ledger_is_warned_falsely_after_a_heal`, `moved_follower_is_not_told_what_expired` and `reading_a_cut_off_node_ends_the_warning`, which needs no move; `node: a_checkpoint_is_dated_no_later_than_when_its_node_had_last_caught_up`.
- **Cost:** A follower that moves from such a node is given again all that is stamped since. After three quarters of a `ttl`, or a restart, the node has no checkpoint to give, so a follower that begins there meanwhile and then moves is given the whole pool.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
