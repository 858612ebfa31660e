# N9: a trickle of old stamps hid a backlog

- **State.** Fixed.
- **How it showed.** One stranger fed a listener 100 old stamps a second. Of 45 payments from a partition, 38 were still missing somewhere 30 s after the heal. The same trickle let a stranger keep chosen payments from a node with eight honest peers.
- **Cause.** A comparison followed eight of the parts that differed, at random, and while late stamps were in flight only one peer in 3 s was compared in depth.
- **Fix.** Every link, inbound too, is swept every 4 to 12 s unless a probe has agreed in everything (`repair/sweep.rs`). A sweep lists all that differs, oldest first, on a budget of its own, and what it finds is never forgotten. A node with a thin uplink is swept by one peer at a time.
- **Test.** `fairness::a_trickle_of_old_stamps_does_not_hide_what_was_accepted_in_a_partition`, `fairness::chosen_payments_come_though_their_stamps_are_30_s_old`, `fairness::a_node_whose_uplink_stays_thin_is_still_swept`.
- **Cost.** Bytes and processor time while late stamps are in flight: with every client's clock wrong, 28.6 B for each transaction in place of 25.1 (50 nodes, 32 links, 1,000 tx/s). Sweeps have a second budget of work, which peers can waste like the first: by the prices in `work.rs`, half a core in all, in place of a sixth. A miss whose stamp is 5 to 12 s old may wait until it has aged, which is probably why one run's slowest delivery was 6.7 s.
- **Failed attempts.** Sweeping stamps under 12 s old raced the flood, and a heal on slow processors took 22 to 25 s in place of 15. Listing every bucket that is in flight by slices cost 78 B for each transaction, so `repair/landed.rs` first tries to prove that the peer is only a moment behind.
- **Attacked.** A stranger that brings a peer's oldest as orphans does not make it pass for a liar (`protocol: sweeps.rs`). 199 fresh seeds of the wider search (3100001 to 3100199) passed. Sweeps of a node that has long been full were slow: see [N5](N5-full-node-keeps-its-payments.md).
