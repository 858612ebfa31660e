# N15: under siege, late stamps hid a withheld payment from the probes

- **State.** Fixed.
- **How it showed.** 31 of a node's 32 peers withheld bodies, while its clients' clocks were up to 20 s behind. Payments with correct stamps took up to 12 s, where the bound is 7 s and some round trips.
- **Cause.** Late stamps made up the count of the payment's slice. Such a claim was dropped, since the next probe would tell. But while late stamps are in flight, probes keep to the newest zone, so none did.
- **Fix.** Such a claim is then pulled on speculation, unless the peer provably lacks only some of the last 20 that came (`holdings/subsets.rs`). A node still leaves it to the sweeps while the peer's answers queue and its own uplink is thin, or it is itself short of processor time.
  The slowest now takes 7.4 s, and 7.7 s if the honest peer's lag grows to 300 ms.
- **Test.** `glances::the_bound_under_siege_holds_while_late_stamps_are_in_flight` and `the_bound_under_siege_holds_while_the_honest_peers_answers_queue_too`.
- **Cost.** On slow processors, 6,499 pulls in place of 5,075 (100 nodes, 2,000 tx/s). The proof is charged to the peer's budget.
- **Failed attempts.** Pulling every such claim made that about 14,000, and so did putting it off for up to 3 s first. Leaving out the peers whose answers queue kept the cost down, but the slowest then took 10.8 s.
  Pulling over a thin uplink too made others' payments take 11 s in place of 7 in `and_it_keeps_up_with_the_traffic_of_others_meanwhile`.
- **Attacked:** With a thin uplink as well, payments take 8 to over 25 s, and no less if those slices are pulled. That is [T22](../open/T22-siege-behind-a-thin-uplink.md), which needs no late stamps.
  After later changes, these pulls took `children_that_set_out_late_in_a_slow_network_cost_few_exchanges` to 8,423 exchanges, against a limit of 8,000. Spacing them by 1.8 s gave 8,098. Now a node that misses its own deadlines leaves them out, which no peer can feign as it could a queue, and the count is 6,073.
  What that costs under siege is [T29](../open/T29-siege-while-short-of-time.md).
