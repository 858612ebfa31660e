# T64: a bridge took its own envelopes for a peer's backlog

- **State:** fixed. The first fix of W91 had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients, and the audit's `bridged`.
- **How it showed:** At a node that was ready but `partial`, late payments waited for up to an eighth of the `ttl`.
- **Cause:** Any stamp of over 30 s passed for a backlog. One that was admitted while the node's clock was hours ahead did so until that time.
- **Fix:** Only a stamp that is too old for any client counts, and only within 15 s either side of its admission.
- **Test:** `late_payments_wait_for_a_backlog_but_not_for_wallets_with_wrong_clocks_nor_for_ever`, and the case `bridge_waits_for_its_own_backlog`.
- **Cost:** None.
