# H55: `submit` kept the stamp of a full node, which its ready one refused

- **State:** fixed. One call can still fail if its first node turns `busy` after the stamp was made, on a machine that shares that clock.
- **Found by:** testing of the clients.
- **How it showed:** The first node was full and 70 s behind, and the second ready and 70 s ahead. Every `submit` ended with status 3.
- **Cause:** The stamp was the first node's time. No new envelope is made while a `busy` node may yet take the old one.
- **Fix:** If a node is `busy`, the stamp is its peers' time, as far as that node would take it. Otherwise it moves that way by up to half of `max-clock-error`, if the client's own clock agrees. `wallet.html` does the first too.
- **Test:** `a_stamp_leans_towards_the_peers_time_so_that_another_node_takes_it`, and the case `submit_keeps_the_stamp_of_a_full_node`.
- **Cost:** None.
