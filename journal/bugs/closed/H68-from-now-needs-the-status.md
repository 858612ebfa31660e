# H68: `--from now` ended behind a gateway that keeps the status private

- **State:** fixed. The first fix of [W131](W131-from-now-skips.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** `ledger.py` and `watch` ended with status 1.
- **Cause:** They needed the node's time.
- **Fix:** That of [W148](W148-from-now-behind-a-balancer.md).
- **Test:** The case `from_now_ends_when_status_is_refused`; `now_is_when_the_follower_was_made_though_its_first_node_is_slow_to_fail`.
- **Cost:** None.
