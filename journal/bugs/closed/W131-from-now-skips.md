# W131: `--from now` skipped what was paid while the first node did not answer

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** The first of two nodes was paused. `watch` missed 4 s of payments, and `ledger.py` 14 s.
- **Cause:** Each try asked for `from=now` anew.
- **Fix:** All three followers ask for `from=now-MS`, with the time since they began. After a slow or failed try they add a margin for the request's own way, and take only an answer that comes within it.
- **Test:** The cases `from_now_skips_while_its_first_node_is_frozen` and `from_now_skips_while_its_request_is_on_the_way`; `or_each_request_is_slow_to_reach_it`; `now_is_when_the_follower_was_made_though_its_first_node_is_slow_to_fail`; the case `ledger_copes_with_what_earlier_releases_say`.
- **Cost:** The API gains that form. A follower that had to ask again starts up to that margin too early. An answer within a second is taken as it is, so what was paid while that request was on its way can be missed. Nodes of 0.1.0 refuse it, and are told a time by their own clock: see [W157](W157-from-now-at-an-earlier-release.md). A node that was catching up meanwhile also gives what it fetched.
