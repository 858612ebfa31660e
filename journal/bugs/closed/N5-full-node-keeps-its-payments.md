# N5: a node that a heal had filled kept its own payments

- **State.** Fixed.
- **How it showed.** A node with a small pool was cut off for 90 s. After the heal the others' backlog filled it, and most of what it had accepted reached nobody.
- **Cause.** Only the dialler compared. It followed the oldest parts that differed, and since it could pull nothing, those stayed the same.
- **Fix.** Its peers [sweep](N9-old-stamps-hide-a-backlog.md) it, whoever dialled, and a full node answers as any other does.
- **Test.** `fairness::the_payments_of_a_node_that_a_heal_fills_get_out`.
- **Cost.** That of the sweeps.
- **Attacked.** A node that had held half of each slice for ten minutes kept a payment for 253 s, since its peer went through all those slices first, and it never learnt that its payments had got out. A full node now gives those another first hop (up to 16,384 of them), and a sweep that brings nothing *skims* the newest stamps for what is sure (`protocol: sweeps.rs`). After a restart, a payment in a slice that the peer also has more of still waited for the whole sweep.
- **Attacked again.** That took 410 s where the full node only dials, and 21 s where it is dialled. Those that have had no receipt for a second are now kept in `unbroadcast.txt`, which is written at most twice a second, and only when it changes (`flood/strays.rs`). `after_a_restart_one_that_shares_its_slice_gets_out_too` allows 30 s. What a crash keeps out of that file, or what is beyond 16,384, is still left to skims and sweeps. No skim passed for a whole sweep: for the two minutes that were watched, the peer left that stamp unverified, and a stop of the full node got no all-clear.
