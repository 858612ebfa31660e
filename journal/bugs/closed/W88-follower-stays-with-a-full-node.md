# W88: a follower stayed with a full node, and skipped a fifth of the payments

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** `watch` and `ledger.py` had a small node and a large one. The small one filled, and went on admitting what expiry made room for. Both missed over 4,000 of 20,060 payments, and said nothing.
- **Cause:** They looked at their node's readiness only after a silence, which never came. `wallet.html` never looked.
- **Fix:** The stream itself says how its node is: a heartbeat comes, among the lines too, whenever `behind` or `partial` changes, and pages have both. Two seconds later the library tries a second stream at each address, and keeps one that is better. It also asks `/readyz` every 10 s whatever comes, for earlier releases. `ledger.py` and `wallet.html` go by the same members. The library and `ledger.py` complain loudly after 30 s with no better node.
  A node also says `overdue` when a follower's checkpoint is over a `ttl` old, and each follower then warns that payments may have expired unread, `watch` even with `--quiet`.
- **Test:** `a_node_that_is_behind_says_so_ahead_of_its_lines_and_in_its_pages`, `a_follower_leaves_a_node_that_says_that_it_is_behind_though_its_address_is_ready`, `a_follower_that_was_away_for_over_a_ttl_is_told`, and the case `follower_stays_with_a_full_node_and_skips`.
- **Cost:** Heartbeats and pages have new members. While its node lacks something, a follower opens a stream at each address every 2 to 20 s.
