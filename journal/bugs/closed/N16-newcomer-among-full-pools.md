# N16: a new node whose clock is behind did not catch up from peers that were nearly full

- **State.** Fixed. Peers of 0.1.0 are now [refused](../../decisions/refusing-old-peers.md), so the orphans' added room and its stories, which this page describes, are gone. That what a peer keeps can take its clients' room is now [T114](../open/T114-kept-for-peers-takes-clients-room.md).
- **How it showed.** At 7,000 tx/s in chains that are older than the `ttl`, a new node whose clock was 9.9 s behind held nothing after a minute, and had fetched 434 MB.
  It began once the clock was behind by more traffic than the orphans' room holds, which is from 5 s at that rate.
- **Cause.** The oldest parents have expired at its peers but not by its own clock, so all their descendants are orphans. Somebody has to keep as much traffic as the clock is behind.
  A peer [did so](N2-new-node-chases-expiry.md), but not if its pool was over four fifths full.
- **Fix.** Such a pool keeps as much of what has expired as a peer's queries reach back, up to the greatest clock error (`holdings/grace.rs`).
  The newcomer waits out the parents that are gone already, and then finds their descendants. No message has changed, and no child is admitted before a parent that is alive by the node's own clock.
  A peer of 0.1.0 keeps nothing. If all its outbound peers are such, and are ahead of it, the newcomer keeps that traffic itself: while it races their expiry, the orphans' room grows by 8 MiB for each second of the least lead, up to 128 MiB in all (`repair/expiry.rs`). Peers that are catching up themselves do not count.
- **Test.** `chains::a_newcomer_*_from_a_peer_that_has_no_room_to_spare`, at 9.9 s and at 119.9 s behind; `audit/cases/newcomer_among_full_pools.py`.
  There a real node that is 19 s behind is ready within 30 s, where it held nothing after 120 s.
  For peers of 0.1.0, `chains::or_from_one_that_keeps_nothing_that_has_expired` and the three after it, of which the one that needs more room is expected to fail.
- **Cost.** The newcomer first waits for as long as its clock is behind, and may have to twice, as when its peers restart meanwhile. In stories it fetched up to 5.4 times what it came to hold.
  Until it has caught up, and for up to 30 s more, what its peers keep takes up to half of the room that they reserve for peers, and only then their clients' room. With the defaults and a steady load it is 1.6% of the pool, and fits.
  In the real case, whose clock error is half the `ttl`, the peer turned clients away meanwhile. A stranger can bring that about too.
  Among peers of 0.1.0, the orphans take up to 128 MiB, and whoever has all of a node's outbound links can fill that.
- **Failed attempts.** None was built. If every newcomer kept the traffic itself, peers would need to keep nothing. But then one outbound peer whose clock is behind too would deny it the room, or else a majority of liars could claim that.
  Keeping the orphans on its disk takes a second store.
- **Attacked:** All that was kept came out of the clients' room, so a stranger could make any pool that was within 1.6% of full say `busy`. Now it comes out of the peers' reserve first: `what_is_kept_only_for_peers_takes_no_room_from_clients`.
  To keep no more than fits there would undo the fix for a short `ttl`, and nothing tells a stranger from a newcomer. The test after that one is expected to fail.
- **Attacked again:** The room could at first grow to 1.4 GB, where a node is given 256 MB. A node's only outbound peer had it keep all the 288 MiB that it had forged, though the node's clock was right: `a_peer_that_stages_a_race_with_its_expiry_…`.
  The bound costs the newcomers that are further behind, as at the peak 30 s. Those have to set their clock, or find one peer of this release.
  Two newcomers that had dialled each other denied each other the room, and never caught up: `so_do_two_that_have_dialled_each_other_too`.
  Among real nodes of 0.1.0, at the peak, a newcomer that was 14 s behind was ready after 21 s, and one that was 19 s behind after 27 s, in 191 MiB of memory. That is the edge: on overloaded cores it was not ready after 99 s.
