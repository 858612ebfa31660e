# W6: beside a slow honest source a node was ready with a part of the pool

- **State:** fixed.
- **How it showed:** With 15% of it, or with a backlog of 10,000 in its own status.
- **Cause:** Under 100 transactions a second passed for a lie.
- **Fix:** Any delivery of what is open renews the 30 s. A node that has caught up goes by what is overdue, however little (`repair/readiness/lag.rs`).
- **Test:** `a_node_is_not_ready_while_an_honest_source_delivers_however_slowly`, `nodes_that_took_an_empty_network_for_whole_stop_once_a_slow_holder_is_linked`, `a_node_that_most_peers_show_to_lack_one_payment_stops_denying`.
- **Cost:** See [W1](W1-denials-while-behind.md).
