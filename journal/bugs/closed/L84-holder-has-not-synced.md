# L84: payers were told to drop their copy on the word of a peer that had not synced

- **State:** fixed.
- **Found by:** testing of what the documents admitted and did not list.
- **How it showed:** `peers_holding` was 1 for 100 payments. Both nodes lost power 10 s later, the origin's disk did not come back, and all 100 got 404. `relayed: true`, on which the packages drop a payment, had the same flaw.
- **Cause:** A peer spoke for whatever was in its pool, and synced peers' payments only after 16 MiB or at a segment's end.
- **Fix:** The driver holds back each message that a payer may rely on until the pool is synced (`driver/custody.rs`): receipts on a link that has sent AckNow, and replies to a question with neither fuel nor time, which is how holders are now counted.
  The origin counts only receipts that it has asked for so. For any other, as with a repeat, it asks such a question. [The decision](../../decisions/synced-before-said.md) has the options.
- **Test:** `node: nothing_is_relayed_until_a_peer_has_synced_it`, `nor_is_a_repeat_whose_receipt_no_client_waited_for` and `a_peer_counts_as_holding_only_what_it_has_synced`.
  The case `peer_that_is_counted_as_holding_has_not_synced` now cuts the power at once, and not after 10 s.
- **Cost:** `until=relayed` and `peers=true` wait for a sync at the peer. If all a node's peers have slow disks, their late receipts can pass for a thin uplink, and bring `busy`.
  A peer of an earlier release still answers without a sync, and nothing shows that to the origin.
- **What the first fix missed:** An orphan earns a receipt, and no sync keeps it. To withhold that receipt would pass for a thin uplink, as in [T75](T75-busy-for-dropped-orphans.md). So a peer that has orphans from a link gives its receipts twice in a row,
  which earlier releases take for one. The origin then asks, half a second later (`protocol: a_child_is_relayed_only_once_a_peer_has_admitted_it`, and the case `relayed_is_true_for_a_peers_orphan`).
- **Wrong guess:** That an AckNow went before each such batch. It went only before the first hop, and not when the batch was announced to another peer.
