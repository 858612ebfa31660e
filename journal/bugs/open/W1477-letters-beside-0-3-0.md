# W1477: payments that a peer of 0.3.0 has synced become dead letters

- **Kind:** Wrong answers
- **Summary:** If its only peers run 0.3.0 and go for a `ttl`, a node files its last seconds of payments as dead letters, even those that were `relayed`.
- **State:** open, and no fix has been tried. 13 of 30 were filed, and none between two nodes of one release. It came with [the stricter proof](../../decisions/letting-go.md), which ends losses.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **Cause:** By reading. No receipt of such a peer counts, since it gives the same for an orphan. That includes those which say that it has synced.
- **To try:** Count the receipts that a client has waited for.
- **Test:** The case `payments_that_a_peer_of_0_3_0_has_become_dead_letters`.
