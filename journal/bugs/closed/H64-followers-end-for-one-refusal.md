# H64: followers ended for a refusal that was not their nodes' last word

- **State:** fixed. It is [H63](H63-ledger-ends-at-a-gateway.md) in other places.
- **Found by:** testing of the clients.
- **How it showed:** `ledger.py` ended when a spare refused its token, or for one 429. `watch` ended after seconds of quiet, behind a gateway that refused `/readyz`.
- **Cause:** Any refusal counted as one of the follower's own request.
- **Fix:** The ledger ends only once every node in a row has refused a page with 400, 401, 403 or 405, as the library does. For both, a refusal of `/readyz` says nothing against the node.
- **Test:** The cases `ledger_ends_when_its_spare_refuses`, `watch_ends_when_readyz_is_refused` and `ledger_copes_with_what_earlier_releases_say`; `a_gateway_that_refuses_to_say_whether_its_node_is_ready_does_not_end_a_quiet_stream`.
- **Cost:** Behind such a gateway, a frozen node is left after 25 s.
