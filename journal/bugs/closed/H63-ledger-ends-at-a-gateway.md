# H63: `ledger.py` ends if a gateway refuses `/readyz` of nodes of 0.1.0

- **State:** fixed. It came with the fix of W121.
- **Found by:** the attack on that fix.
- **How it showed:** Behind a gateway that passes on only `/v1/`, it ended with status 1.
- **Cause:** Any refusal ends it, also one of that question.
- **Fix:** A refusal of that question ends nothing. At first the node then counted as not ready, which was [N60](N60-ledger-stays-behind-a-gateway.md).
- **Test:** The case `ledger_ends_when_readyz_is_refused`, which needs 0.1.0. CI runs `ledger_copes_with_what_earlier_releases_say`.
- **Cost:** None.
