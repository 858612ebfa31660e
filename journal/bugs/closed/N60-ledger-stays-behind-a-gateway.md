# N60: behind a gateway, `ledger.py` never left a cut-off node of 0.1.0

- **State:** fixed. The fix of [H63](H63-ledger-ends-at-a-gateway.md) had caused it, and was never released.
- **Found by:** testing of the clients.
- **How it showed:** It booked none of 100 payments, though its other node had them.
- **Cause:** Each node whose `/readyz` was refused counted as not ready, so none was better.
- **Fix:** It then goes by the status, or else by the pages, which 0.1.0 marks only after a restart. The library too asks for the status if the refusal is a 503.
- **Test:** The cases `ledger_stays_with_a_partial_old_node_at_a_gateway` and `ledger_copes_with_what_earlier_releases_say`. CI runs the second. Also `ledger_stays_with_a_cut_off_old_node`, and `also_if_the_gateways_refusal_looks_like_a_nodes`.
- **Cost:** None.
