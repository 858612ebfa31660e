# T81: the distant peers of a full node take turns, so payments reach the last of them late

- **State.** Fixed by [circuits](../../decisions/circuits.md), which serve all pairs at once. `circuit_loads::large_payments_reach_all_of_five_distant_peers_in_time_too` failed before, and now takes 27 s of its 30. The rest of this page is of the ferry.
- **Found by** the search of small worlds: seed 100983, and up to one world in 100 of those whose best linked node is full.
- **How it shows.** A full node is all that links three or more others, over round trips of 400 ms. A large burst, or stamps that are scattered over minutes, take 30 to 60 s to reach all of them.
- **Cause.** A peer is in one crossing at a time, and each takes 5 to 10 s over such lines.
- **Tried.** Peers are paired in turn, where they were drawn at random, and crossings are wider: see [N45](N45-ferry-falls-behind.md). That cured seeds 153 and 323. To survey the recent stamps apart, which saves a round trip, cured no more.
  [A full node that only carries the repair](../../decisions/full-node-as-carrier.md) cured it in a trial.
- **Test.** `ferry_routes::large_payments_should_reach_all_of_five_distant_peers_in_time_too` is expected to fail.
