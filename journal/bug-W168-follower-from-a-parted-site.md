# W168: a follower that moves from a parted site is not told that payments have expired unread

- **State:** open.
- **Found by:** testing of the clients.
- **How it showed:** As [W167](bug-W167-checkpoint-of-a-cut-off-node.md), but its node had a peer on its side of the cut.
- **Cause:** That node took itself for whole. The new one has deleted the payments, and so cannot compare their range with the checkpoint.
- **Tried:** W167's fix does not reach it. To warn whenever anything has expired during an absence would warn at every move. A cure needs each node to keep the summaries of expired slices for a further `ttl`, on its disk. That was not built.
- **Test:** The case `follower_from_a_parted_site_is_not_told` is expected to fail.
