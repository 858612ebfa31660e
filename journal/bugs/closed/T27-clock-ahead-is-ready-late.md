# T27: a node whose clock is ahead is ready late

- **State:** fixed.
- **How it showed:** A real node whose clock was 60 s ahead was ready only after 43 s. In a story at 200 tx/s it takes 16 s if it is 14 s ahead, and 31 to 36 s if it is 60 s. With no load, or 60 s behind, it takes under 3 s.
- **Cause:** The last look waits until nothing is spreading that is stamped before the node's return, by its own clock. Until the others' clocks have reached that time, every new payment looks like one that a fault held up. The timeout ends it.
  That may also be why no node of a small network with wrong clocks became whole before [its churn began](W1-denials-while-behind.md), which was not traced.
- **Fix:** That of [T55](T55-start-among-wrong-clocks.md): the wait for what is spreading ends after 6 s, unless a backlog is coming. The failed attempts below date from before peers kept [records](../../decisions/one-record-for-each-peer.md), by which they now tell of a backlog that trickles in.
- **Test:** `a_node_whose_clock_is_ahead_is_soon_whole_under_load`.
- **Cost:** None.
- **Failed attempts:** Each of two made that test pass, and each brought wrong answers. They were tried in stories in which the node's clock is right, both its peers' are 14 to 60 s behind, and it restarts while a backlog comes over a very thin line.
  - Dating the return by the latest of the outbound peers' clocks. The node denied part of the backlog in all of 24 stories, for up to 11 s. Without that it did in 3, for up to 2.5 s.
  - Overlooking only the stamps that are new by those clocks. It denied in 14 of 36, for up to 6 s, and without that in 4. A backlog whose stamps are the peers' present looks just like new payments.

  `one_whose_peers_clocks_are_behind_waits_for_a_backlog_that_is_spreading` is one of the stories that both broke.
