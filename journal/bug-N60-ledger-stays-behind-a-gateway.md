# N60: behind a gateway, `ledger.py` never left a cut-off node of 0.1.0

- **State:** fixed. The fix of [H63](bug-H63-ledger-ends-at-a-gateway.md) had caused it, and was never released.
- **Found by:** testing of the clients.
- **How it showed:** It booked none of 100 payments, though its other node had them.
- **Cause:** Each node whose `/readyz` was refused counted as not ready, so none was better.
- **Fix:** It then goes by the pages.
- **Test:** The cases `ledger_stays_with_a_partial_old_node_at_a_gateway` and `ledger_copes_with_what_earlier_releases_say`. CI runs the second.
- **Cost:** None.
