# W203: after a short pause, a node denies what a capped peer has just accepted

- **State:** fixed.
- **Found by:** The random worlds on real nodes, on seed 960474.
- **How it showed:** Six listeners with pins stood in a line. One, with `--max-upload` of 100 kB/s, began to accept payments of 64 kB with scattered stamps just as another, which dialled it, was paused for 0.7 s. That one then gave 404s and digests without them for up to 3 s, and was ready for up to 8 s. Six runs of eight.
- **Cause:** A short pause ended on the word of most outbound peers, so that no liar could prolong it. The capped holder was the one that had not been covered, since its answers waited behind its large payments.
- **Fix:** A node now [asks its peers](../../decisions/asking-before-a-denial.md) before a 404, and compares with them before a digest. `/readyz` waits until each outbound peer that is heard has been covered, for 30 s at most.
  With the question alone, the seed passed 8 of 10 runs, and the other two had a wrong `/readyz`. With both, it passed 10 of 10.
- **Test:** The case `capped_peers_large_payments_are_denied_after_a_pause` got 404 in 5 of 53 requests on `c1710f9c`, and in none since. `protocol: after_a_short_pause_a_node_is_not_ready_without_what_one_peer_is_slow_to_send_unless_that_takes_half_a_minute` is for `/readyz`.
