# N16: a new node whose clock is behind does not catch up from peers that are nearly full

- **State.** Open. It is what the fix of [N2](bug-N2-new-node-chases-expiry.md) leaves.
- **How it showed.** At 7,000 tx/s in chains that are older than the `ttl`, a new node whose clock was 9.9 s behind held nothing after a minute, and had fetched 434 MB.
  It begins once the clock is behind by more traffic than the orphans' room holds, which is from 5 s at that rate. With a right clock the node catches up from the same peer.
- **Cause.** The oldest parents have expired at its peers but not by its own clock, so all their descendants are orphans. A peer keeps what has expired for such a node, but not if its pool is over four fifths full,
  or if it lacks feature 4.
- **Fix.** None. It does not happen with a right clock, or with a peer that has room.
- **Test.** `a_newcomer_whose_clock_is_behind_catches_up_from_a_peer_that_has_no_room_to_spare`, which is expected to fail, and `a_newcomer_with_a_right_clock_catches_up_from_a_peer_that_has_no_room_to_spare`.
- **Cost.** None.
