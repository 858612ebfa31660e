# N13: a node stayed behind for as long as the load lasted

- **State.** Fixed.
- **How it showed.** After a dip of 5 s, with a quarter of the clients' clocks wrong, the heal took 61 s and p99 was 22 s.
- **Cause.** A node that is behind drops the flood, and went back to it only once its backlog was gone or its pulls brought twice the load. Among scattered stamps they never do.
- **Fix.** It also goes back when its answers have waited in no queue for 4 s, and in any case after 15 s (`pace.rs`). Only outbound peers' claims keep it recovering.
- **Test.** `a_node_whose_pulls_never_catch_up_tries_the_flood_again_and_sooner_if_nothing_is_queued`; `a_node_that_a_dip_has_put_behind_gets_out_though_stamps_are_scattered`. `behind-after-a-dip.toml` and `behind-after-a-heal.toml` healed in 8 to 19 s on four runs. `a_strangers_claims_do_not_keep_a_node_saying_that_it_is_behind`.
- **Cost.** A node that really is too slow takes part of the flood for a few seconds in every 15 or so.
- **Attacked:** the two scenarios that showed it healed in 9 and 11 s. With the fix undone, the test of the pace fails.
