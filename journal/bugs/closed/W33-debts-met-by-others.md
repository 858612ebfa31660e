# W33: a node denied what a peer had shown, once other payments had met the debt

- **State:** fixed. Digests, listings and the node's peers followed [later](W1-denials-while-behind.md#unproven-stamps).
- **How it showed:** As 404 for a payment whose only holder had described it and left, in four ways.
  1. `debts.txt` was damaged, cut short, unreadable or gone at a start. That was logged at most.
  2. A whole node was being sent a backlog. Other payments met the counts, or it had more than the peer in every slice from the start. Or the peer was full, and sent its own by the flood, which did not count as delivering.
  3. The sample of the payment's slice was one that both had.
  4. Its range was known only by a count and a hash, and the two shared a later sample.
- **Cause:** A debt ended on signs, and not on proof, because a debt keeps a node from being whole, and proof is often not to be had. A hash cannot tell a subset from another set.
- **Fix:** The two questions are now apart (`readiness/unproven.rs`). The signs still make the node whole. But it keeps the peer's last fingerprints, and denies no stamp in a range until it holds just the same there,
  the peer is back and has been covered, or the range has expired. A lost list counts as a peer that may have held anything, and never comes back.
  `debts.txt` begins with a checksum, and the empty file `debts.mark` is there while it has any text. A sample that has not come within 2.5 s now shows that a peer which delivers has more.
- **Test:** `protocol: unproven.rs`, `nor_is_a_range_met_by_others_because_the_peer_shared_a_later_payment`, `no_change_to_a_sealed_list_goes_unnoticed`, `a_node_whose_debts_are_damaged_denies_nothing_from_before_and_still_serves`.
  The case `full_disks_share_a_slice` shows the third way on real nodes: in six runs of six before the fix, and in none after.
- **Cost:** `not_ready` in place of 404, and `busy` in place of `clock`, for some stamps, for up to a lifetime. `/readyz` and the node's doubt are as they were.
  - That is needless if a peer that was behind, or had late stamps in flight, or whose clock differs by seconds, leaves during the node's catch-up and is never in reach again. [T33](T33-unproven-for-a-lifetime.md) has measurements. A peer that held the same as the others costs nothing once the node has been filled,
    but for the oldest range if that has begun to expire. A range is up to 262 s wide at the usual `ttl`, and all stamps between two that are unproven count too.
  - After damage to `debts.txt` it is all stamps up to twice `max-clock-error` after the return.
  - `debts.txt` is about twice as large during a catch-up.
- **Not covered:** The removal of both `debts.txt` and `debts.mark`, which is how an operator forgives debts. A backlog that no count or sample shows is [W40](W40-backlog-among-shared-payments.md).
- **Failed attempt:** Reading the samples of every peer that delivers. Overloaded nodes paid for that, and `overload-cpu.toml` fell to a throughput of 1.37 on seed 1. They are now read only if nothing else shows that the node is behind.
- **Attacked:** in the simulator, with kills, partitions, churn and wrong clocks, which found [T33](T33-unproven-for-a-lifetime.md). Two more holes were found by reading, and closed.
  At a node without outbound peers, 64 strangers that left pushed out what an honest one had left unproven (`no_number_of_departures_pushes_out_what_is_unproven_or_lends_it_weight`).
  A list that lacked its mark after a loss of power did not gain it until it changed, so its removal went unnoticed (`a_list_without_its_mark_is_believed_and_gains_it`). One without a checksum is believed.
