# T1479: syncs for peers make a slow disk `busy`

- **State:** fixed. No release had it.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **How it showed:** With syncs of 0.34 s and a payment each second, 6 of 30 got `busy`, and `/readyz` failed at those moments.
- **Cause:** An OK waited behind a sync for a peer. A peer's question took two, like an OK. And the pledge asked for another while a client's was under way.
- **Fix:** A peer's question is answered by the one sync that secures what peers send. On a slow disk that runs beside the writer. See [the decision](../../decisions/cost-of-the-pledge.md).
- **Test:** The case `peers_syncs_make_a_slow_disk_busy`, and the store's `securing` tests.
- **Cost:** A short-lived thread for each such sync that takes over 5 ms.
