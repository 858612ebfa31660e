# W148: behind a load balancer, `--from now` skipped payments

- **State:** fixed. The first fix of [W131](W131-from-now-skips.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** With one node's clock 10 s ahead, 78 of 150 payments never came.
- **Cause:** The follower took the time from one node's status, and gave it to another as `from=MS`.
- **Fix:** One request says how long ago.
- **Test:** The case `from_now_skips_behind_a_balancer`; `now_is_when_the_follower_was_made_though_its_first_node_is_slow_to_fail`.
- **Cost:** None.
