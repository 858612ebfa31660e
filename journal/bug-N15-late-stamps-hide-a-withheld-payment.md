# N15: under siege, late stamps hid a withheld payment from the probes

- **State.** Partly fixed. If the honest peer's answers queue, such a payment is still left to the sweeps.
- **How it showed.** 31 of a node's 32 peers withheld bodies, while its clients' clocks were up to 20 s behind. Payments with correct stamps took up to 12 s, where the bound is 7 s and some round trips.
- **Cause.** Late stamps made up the count of the payment's slice. Such a claim was dropped, since the next probe would tell. But while late stamps are in flight, probes keep to the newest zone, so none did.
- **Fix.** Such a claim is then pulled on speculation. The slowest now takes 7.5 s.
- **Test.** `glances::the_bound_under_siege_holds_while_late_stamps_are_in_flight`. `the_bound_under_siege_holds_while_the_honest_peers_answers_queue_too` is expected to fail: with a lag that grows to 300 ms, the slowest takes 10.8 s, where 9.3 s are allowed.
- **Cost.** On slow processors, 6,552 pulls in place of 5,075 (100 nodes, 2,000 tx/s).
- **Failed attempts.** Doing so whether or not the peer's answers queue made that about 14,000.
