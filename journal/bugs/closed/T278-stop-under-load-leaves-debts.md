# T278: a clean stop under load left debts, and could end every node's digests until expiry

- **State:** fixed between nodes of this release. What a *death* leaves is still [T33](T33-unproven-for-a-lifetime.md).
- **Found by:** Testing of ordinary life on real nodes.
- **How it showed:** After one node had retired, all 24 refused digests to the end of the run, with nothing missing. Each restart beside a busy slice cost several seconds of digests too.
- **Cause:** A stopping node admits nothing, so it has only part of its last seconds, and of any slice that busy wallets are filling. No guess proves such a fingerprint, in either direction.
  So its handover ran out of time in 19 of 77 stops, its peers kept what it had shown as a debt, and it saved debts of theirs.
- **Fix:** Each peer [covers it by parities](../../decisions/covering-a-stopping-peer.md), and tells it so (`readiness/last_pool.rs`).
- **Test:** `its_handover_ends_in_time_and_it_leaves_nothing_unproven`, with the control `but_one_whose_disk_gives_a_payment_back_meanwhile_does`.
- **Cost:** Two new messages, which earlier releases skip. For each stop and peer, up to 4 kB, and a few readings of the last 12 s of the index.
