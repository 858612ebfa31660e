# T315: a node that joins empty on a slow line gets new payments late

- **Kind:** Late payments
- **Summary:** A node that joins empty on a slow line gets the payments from just before its first link up to 13 s late. *No fault needed.*
- **State:** narrowed by [the replay](../../decisions/replay.md).
- **Found by:** testing of heals. [T37](T37-long-heal-collapses.md) noted it, and a story now shows it. It was not run again on real nodes.
- **How it showed:** A node joins on a line of 2 Mbit/s, of which new payments need a fifth. With 8 peers and 30 s of history to fetch, the worst takes 2.2 s, against 0.9 s with no history.
  With 40 s of history and peers that were all linked with each other, it took 4.7, 3.5, 5.9 and 10.2 s for 1, 3, 8 and 16 peers.
- **Cause:** By reading, each of the stream's suppliers had a window of 32 kB at first and a queue of its own, and all of those stood in one downlink.
- **Fix, in part:** The replay begins with one supplier and 16 kB. `a_node_that_joins_empty_on_a_slow_line_gets_new_payments_in_time` now passes.
- **What is left:** On a line of 200 kB/s, six payments took 13 s. A trace shows that they are those made before the node had a link. All later ones took under 2 s.
  The six belong to the last five seconds of history, which are pulled oldest first, and need 10 s of that line. Pulling that part newest first has not been tried.
- **Test:** `new_payments_pass_the_history_that_fills_a_new_nodes_thin_line` is expected to fail.
