# W157: `--from now` skipped what was paid while a node of an earlier release was paused

- **State:** fixed. The fix of [W148](W148-from-now-behind-a-balancer.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** A node of 0.1.0 was paused for 3 s as `watch` or `ledger.py` started. 48 to 50 of 50 payments never came, and nothing was said.
- **Cause:** When `from=now-MS` was refused, they asked for `from=now`, by which time the node had fetched its backlog. `watch` even dropped an earlier stream for that. `wallet.html` fell back in the same way.
- **Fix:** All three fall back on the time in that node's status, less what has passed when that answer comes. Only if the status is refused too do they take `now`, and then the earliest stream or page that they got. Each of these requests has its own 5 s, so that a distant node is still followed.
- **Test:** The case `from_now_skips_while_an_earlier_release_is_paused`, also with `--ledger`; `an_earlier_release_is_asked_from_its_own_time_less_what_has_passed` and `but_a_stream_that_was_slow_to_open_is_not_dropped_for_a_later_now`. `an_earlier_release_is_asked_from_its_own_now` pinned the old way, and is now `or_from_its_own_now_if_its_status_is_refused`. No test has the wallet's fall-back.
- **Since then:** [W160](W160-from-now-at-earlier-releases.md) has moved both starts further back, and replaced the first two of those tests.
- **Cost:** One or two more requests at an earlier release. `watch` and `ledger.py` do not ask for the status if they are answered at once; `wallet.html` always does.
