# T34: a ferry had sound peers stop denying, and its takers' readiness flap

- **State:** fixed by [circuits](../../decisions/circuits.md), whose far ends are no suppliers. `circuit_attacks::so_does_one_that_began_empty_and_is_brought_late_stamps` failed before. The rest of this page is of the ferry.
- **How it showed,** in stories:
  1. Nine nodes of a young network, two of them full, at 7,000 tx/s with a quarter of the stamps up to 100 s wrong. The other seven lacked nothing, yet would have given `not_ready` for 404 in 14% of all looks. Without feature 32 they never did.
     With nodes' clocks 20 s wrong it was 28%.
  2. A node whose only peer ferried it 3,000 tx/s stopped being ready when a crossing came. Without the ferry it stays ready, and denies nothing.
- **Cause:** What was ferried counted as the full peer's own delivery. So one old stamp bore out its doubt for 30 s, and a load looked like a backlog that it was pouring in.
  And the ferry raced the flood for late stamps, or for all if its clock was wrong.
- **Fix:** What is ferried bears out nothing. Only 100 a second stop denials, as the protocol says. A taker orders nothing in the flood's slices, and is not invited where it has more and some are in flight.
- **Test:** In `protocol: ferry_attacks.rs`, the four from `late_stamps_in_flight_…` to `a_node_that_a_ferry_feeds_stays_ready_meanwhile`. Each failed before.
- **Cost:** A node that is ferried fewer than 100 a second may deny the rest until that has crossed, even if it is much more than the node had.
- **What remains:** A node that has got more from before its return than it had caught up on still takes a ferried backlog for being behind. That is the rule for any supplier, and it is easily met in a network's first minutes.
  Real nodes that had started empty and had no way but the ferry were then not ready once for 4 to 8 s, or for 30 s if their only peer was full. Among late stamps it lasted until the load ended, 25 s later. They did lack the last seconds. Nothing was tried for that.
- **Expected to fail:** `so_does_one_that_began_empty_and_is_ferried_late_stamps`. At 1,000 tx/s with stamps up to 100 s old, the node is unready from 6 s until the load ends at 30 s.
  It stays ready without the ferry, or if its peer has room.
