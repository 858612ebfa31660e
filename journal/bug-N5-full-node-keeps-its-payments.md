# N5: a node that a heal had filled kept its own payments

- **State.** Fixed.
- **How it showed.** A node with a small pool was cut off for 90 s. After the heal the others' backlog filled it, and most of what it had accepted reached nobody.
- **Cause.** Only the dialler compared. It followed the oldest parts that differed, and since it could pull nothing, those stayed the same.
- **Fix.** Its peers [sweep](bug-N9-old-stamps-hide-a-backlog.md) it, whoever dialled, and a full node answers as any other does.
- **Test.** `fairness::the_payments_of_a_node_that_a_heal_fills_get_out`.
- **Cost.** That of the sweeps.
