# W4: a wiped node denied its own OKs once their holder had left

- **State:** fixed.
- **How it showed:** 30 s after that, or 3 s after its own restart.
- **Cause:** What a peer had shown was written off, and never saved.
- **Fix:** It is a debt until it arrives or expires, or the same peer is back without it. Debts, and what linked peers would owe, are saved twice a second in `debts.txt`.
- **Test:** `what_a_peer_has_shown_is_not_denied_during_a_partition_of_90_s`, `what_a_peer_has_shown_is_still_owed_after_a_restart`, `what_a_peer_had_shown_in_an_earlier_run_is_still_owed`.
- **Cost:** If the only holder is lost for good, nodes that were copying from it are not ready until all that has expired, or [their operator steps in](../../../docs/runbook.md#a-node-is-not-ready). A debt is a count for each range, so other transactions with stamps in that range can meet it.
- **Attacked:** A node without room owed nothing, and a full disk saved nothing: [W23](W23-full-node-forgets.md).
- **After `adopt`:** Debts are kept, and a real node with one was unready until it had expired. That is meant, since the debtor may adopt the same settings and bring what it holds. [The runbook](../../../docs/runbook.md#changing-the-networks-settings) says what to do if it will not.
