# N5: a node that a heal had filled kept its own payments

- **State.** Partly fixed. If a node that has long been full also restarts, a payment that shares its slice with its peer's can wait for minutes.
- **How it showed.** A node with a small pool was cut off for 90 s. After the heal the others' backlog filled it, and most of what it had accepted reached nobody.
- **Cause.** Only the dialler compared. It followed the oldest parts that differed, and since it could pull nothing, those stayed the same.
- **Fix.** Its peers [sweep](bug-N9-old-stamps-hide-a-backlog.md) it, whoever dialled, and a full node answers as any other does.
- **Test.** `fairness::the_payments_of_a_node_that_a_heal_fills_get_out`.
- **Cost.** That of the sweeps.
- **Attacked.** A node that had held half of each slice for ten minutes kept a payment for 253 s, since its peer went through all those slices first, and it never learnt that its payments had got out. A full node now gives those another first hop (up to 16,384 of them), and a sweep that brings nothing *skims* the newest stamps for what is sure (`protocol: sweeps.rs`). After a restart, a payment in a slice that the peer also has more of still waits for the whole sweep.
- **Attacked again.** That took 410 s where the full node only dials, and 21 s where it is dialled. `after_a_restart_one_that_shares_its_slice_gets_out_too` allows 30 s, and is expected to fail. No skim passed for a whole sweep: for the two minutes that were watched, the peer left that stamp unverified, and a stop of the full node got no all-clear.
