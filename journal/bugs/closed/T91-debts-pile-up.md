# T91: debts piled up, and were joined into one that no peer could settle

- **State:** fixed.
- **Found by:** the testing of the core.
- **How it showed:** A node with 32 outbound peers and a full pool was restarted three times. Or a listener with 100 diallers was killed once while it caught up.
  All came back and all arrived, but the node gave no 404 or digest for two hours, and nor did those diallers.
- **Cause:** Each run and each link adds its own debts. Beyond 64 that were owed and 64 that were unproven, the oldest were joined into one that had no debtor.
- **Fix:** Beyond those, a debt loses only its fingerprints, and keeps its debtor. Such debts of one debtor become one. Only beyond 256 in all are they joined as before.
- **Test:** `protocol: each_of_a_listeners_peers_can_settle_its_own_after_any_number_of_runs`; the case `restarts_pile_up_debts_of_nobody`. The first was seen to fail with debts that are joined beyond 64.
- **Cost:** Up to 192 more short lines in `debts.txt`.
- **Left:** More than 256 debtors at once, as of a listener that takes far more peers than by default. That is then as [T33](T33-unproven-for-a-lifetime.md).
- **Attacked:** only by running its case again.
