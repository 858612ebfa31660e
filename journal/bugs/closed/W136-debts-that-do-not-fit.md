# W136: the 65th debt was forgotten

- **State:** fixed.
- **Found by:** reading, after a lead of the testing of the core.
- **How it showed:** In a unit test. A full node may have up to four debts of each peer.
- **Cause:** Of a debt that did not fit, only what was unproven was kept. One that had only counts and samples left nothing.
- **Fix:** All stamps that its debtor may have held are unproven instead, until that is back.
- **Test:** `protocol: nor_what_is_owed`.
- **Cost:** With over 64 debts, `not_ready` could last until expiry though all had come. That is [T91](T91-debts-pile-up.md).
