# N34: strangers who asked for passages kept a full node's peers apart

- **State:** fixed. It came with the passages of [W35](W35-denied-behind-a-full-peer.md).
- **How it showed:** In a story. A full node was all that linked two others. Four strangers each sent it Extend once a second, and nothing crossed in 290 s. With the same strangers quiet, it took 5 s.
- **Cause:** A crossing needs two peers that are free at once. Each asker had to rest between two passages, but another took the peer meanwhile.
- **Fix:** Once passages have held a peer with room for 20 s longer than they have left it free, the node closes all for 10 s (`repair/ferry/share.rs`). That is only if it has another peer with room.
- **Test:** `nor_do_many_that_take_turns`. With 2 to 16 strangers, at four paces, payments crossed within 21 s.
- **Cost:** Honest passages through such a node can lose a third of their time.
- **What is left:** Strangers can still crowd out the passages of other full nodes, which is part of W35. A peer that was last seen full has no break made for it.
- **Attacked:** In 393 random stories, by up to 19 strangers who ask at any pace, in bursts, and under new keys. Payments always crossed, in three after over 30 s, and at worst after 62.
  Strangers that ask for nothing showed [T43](T43-strangers-dilute-the-crossings.md). Without the break, its test fails among three strangers.
