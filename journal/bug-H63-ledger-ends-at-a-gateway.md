# H63: `ledger.py` ends if a gateway refuses `/readyz` of nodes of 0.1.0

- **State:** fixed. It came with the fix of W121.
- **Found by:** the attack on that fix.
- **How it showed:** Behind a gateway that passes on only `/v1/`, it ended with status 1.
- **Cause:** Any refusal ends it, also one of that question.
- **Fix:** A node that cannot be asked counts as not ready.
- **Test:** The case `ledger_ends_when_readyz_is_refused`. It needs 0.1.0, so CI does not run it.
- **Cost:** None.
