# W90: behind a load balancer, a follower never left a node that was cut off

- **State:** fixed. It was another form of H17.
- **Found by:** testing of the clients.
- **How it showed:** `watch` printed nothing through a cut that outlasted the `ttl`, though the balancer had a ready node, and skipped all 100 payments.
- **Cause:** Heartbeats kept the stream alive, `/readyz` was answered by another node, and there was no second address to move to.
- **Fix:** That of [W88](W88-follower-stays-with-a-full-node.md): the heartbeat speaks for its own node, and the follower's own address is among those that it tries.
- **Test:** `a_follower_leaves_a_node_that_says_that_it_is_behind_though_its_address_is_ready`, and the case `follower_behind_a_balancer_stays_with_a_cut_off_node`.
- **Cost:** None beyond that of W88.
