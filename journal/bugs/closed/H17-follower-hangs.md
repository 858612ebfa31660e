# H17: a follower hung on a silent stream, or if it was often cancelled

- **State:** fixed.
- **How it showed:** Behind a load balancer whose node had frozen, `watch` waited for good. So did a follower of a dead node
  whose `next` was cancelled every 4 s.
- **Cause:** It never missed the heartbeats, and asked `/readyz`, which another node answered. Its timeouts lived in the
  future that was cancelled.
- **Fix:** A stream that brings nothing for 25 s is given up, and one that has not even begun does not count as a sign of
  life. The follower keeps the future of its call, so the next call goes on with it. `examples/wallet.html` now misses
  heartbeats too, which has no test.
- **Test:** `a_follower_opens_a_new_stream_if_one_falls_silent_at_an_address_that_is_ready`,
  `a_follower_leaves_a_proxy_that_holds_every_stream_back`, and `tidewire: cancelling.rs`. Behind the balancer, the payment
  now comes after 27 s.
- **Cost:** None.
- **Attacked:** `watch` through a balancer that cut and refused connections at random gave each of 28,400 once. The bridge had
  the same hang: see [H18](H18-bridge-half-open.md). The tests of silence fail without the fix.
