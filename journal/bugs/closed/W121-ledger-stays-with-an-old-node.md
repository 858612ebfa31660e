# W121: `ledger.py` stayed with a node of 0.1.0 that was not ready

- **State:** fixed. The first fix of W88 had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** That node's clock was set back by three hours. The ledger booked nothing more, though its other node was ready.
- **Cause:** It went by the pages alone, and those of 0.1.0 do not say that.
- **Fix:** It asks `/readyz` of a node whose pages have no `behind`.
- **Test:** The case `ledger_stays_with_an_unready_old_node`, which needs 0.1.0. CI runs `ledger_copes_with_what_earlier_releases_say`.
- **Cost:** None.
