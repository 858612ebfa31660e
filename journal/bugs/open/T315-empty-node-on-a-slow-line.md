# T315: a node that joins empty on a slow line gets new payments late

- **Kind:** Late payments
- **Summary:** A node that joins empty on a slow line gets new payments up to 10 s late while it fetches history. *No fault needed.*
- **State:** open.
- **Found by:** testing of heals. [T37](T37-long-heal-collapses.md) noted it, and a story now shows it. It was not run again on real nodes.
- **How it shows:** A node joins on a line of 2 Mbit/s, of which new payments need a fifth. With 8 peers and 30 s of history to fetch, the worst takes 2.2 s, against 0.9 s with no history.
  With 40 s of history and peers that were all linked with each other, it took 4.7, 3.5, 5.9 and 10.2 s for 1, 3, 8 and 16 peers.
- **Cause:** Not traced. By reading, each supplier's window starts at 32 kB and keeps a queue of its own, and all of those stand in one downlink.
- **What is left:** One bound for all that the stream's suppliers owe, as pulls by claims have (`pull/pulls/downlink.rs`). Nothing has been tried.
- **Test:** `a_node_that_joins_empty_on_a_slow_line_should_get_new_payments_in_time` is expected to fail.
