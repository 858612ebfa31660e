# T28: with a short `ttl`, a node whose clock is behind put off stamps that were ahead

- **State.** Fixed. It takes a `ttl` of under three times the clock error, so the defaults were never affected.
- **How it showed.** In random stories with a `ttl` of 150 s, a node that was 112 s behind got each payment 14 s late for good, from wallets that were 51 s ahead.
- **Cause.** A node took from its peers only stamps up to a `ttl`, or one clock error, ahead of its own clock. But the errors of two nodes and of a client add up.
- **Fix.** It takes stamps up to three times the clock error ahead, if that is more than the `ttl`.
- **Test.** `clocks::a_stamp_that_is_ahead_reaches_a_node_that_is_behind`.
- **Cost.** In such a network, what a peer stamps far ahead can stay in the pool for up to two clock errors longer.
- **Attacked:** With a `ttl` of 60 s, overhead among 40 simulated nodes rose by 0.01 B for each transaction, at 8 links and at 32. Peers of 0.1.0 were not tried.
