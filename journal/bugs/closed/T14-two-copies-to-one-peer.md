# T14: a peer with a link each way was sent a node's submissions twice

- **State:** fixed.
- **How it showed:** `an_even_split_heals_with_each_body_sent_once` held on few seeds, and had been loosened for that. On its own seed 5,500 B came twice.
- **Cause:** First-hop peers were chosen by link. Two listeners that dial each other have two, so one peer could take two of the three places.
  The pushes had been thought to be overtaken, which was not so.
- **Fix:** A batch goes only once to each key.
- **Test:** `a_peer_with_a_link_each_way_is_sent_one_copy`. The story is again that of 0.1.0, word for word. It holds on its own seed and on 10 of 11 others. Short IDs that collide may still have one body fetched twice.
- **Cost:** None.
- **Failed attempts:** Giving the place to another peer. Among three listeners that was a newcomer, which must take a first hop's transactions even while they are orphans. It then fetched 2% of a long chain twice.
- **Attacked:** Held in meshes of two to five listeners with one to three first hops, through a restart under the same key, cuts that left one of two links dead, and a peer that gave no receipts. The slowest payment took as long as without the fix.
