# N10: four strangers starved an honest inbound peer

- **State.** Fixed.
- **How it showed.** Four strangers fed a listener orphans. Of the 900 payments that a dial-only node had accepted in a partition, 164 were still missing 300 s after the heal.
- **Cause.** Beside four better suppliers, an inbound peer got one small pull in 3 s, and its other claims were forgotten.
- **Fix.** A turn lasts while its pulls are prompt and get somewhere, no claim is forgotten during it, and what [a sweep](N9-old-stamps-hide-a-backlog.md) has found is kept for the next.
- **Test.** `fairness::four_strangers_do_not_starve_a_peer_that_only_dials`, `fairness::an_inbound_peer_is_enough_beside_four_strangers`.
- **Cost.** That of the sweeps.
- **Failed attempts.** Dropping the rule of four suppliers: a heal on slow processors then took 26 s, with 48% `busy`.
- **Attacked.** Strangers that hold a parent's slice and bring its children did not delay a dialler's backlog beyond 30 s. Others could, after a short cut: see [N12](N12-large-transactions-on-a-thin-line.md).
