# W12: `relayed` was true for what no peer had received

- **State:** fixed.
- **How it showed:** In a slice that was crowded with collisions, a peer sent the receipt for a batch of which it lacked several.
- **Cause:** Several false matches can leave a checksum that looks like one. The peer fetched that member, and took the batch for whole. It also gave receipts for what it dropped by its stamp, as one with a wrong clock does.
- **Fix:** The receipt waits for the very long ID that the checksum foretold. What is dropped is neither confirmed nor noted as seen.
- **Test:** `several_false_matches_that_pass_for_one_earn_no_receipt`; `a_peer_that_drops_a_submission_by_its_wrong_clock_gives_no_receipt`.
- **Cost:** Such a batch waits for another peer's receipt, or for the repair.
- **Attacked:** Held. With short IDs of 8 bits and crowded stamps, a real peer held all of 920 transactions that were called `relayed`.
