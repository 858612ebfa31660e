# N1: a heal starved when wallets spent their last payment

- **State.** Fixed.
- **How it showed.** After a cut of 90 s at 7,000 tx/s, a node on a line of 100 Mbit/s still lacked 528,704 of 630,000 a minute later.
- **Cause.** All that was new descended from the backlog. It became orphans, which were dropped for want of room, and then pulled again ahead of the backlog.
- **Fix.** Oldest first, while that gets anywhere: a peer over its share is asked only for possible parents, and the newest slices no longer go ahead while orphans pile up. A dropped orphan leaves its ID, which counts as held in comparisons, and is pulled again when its parent comes or expires. An orphan does not count as held for readiness.
  While some of what is new from a peer can be admitted, all of that is taken in spite of the limit, so payments that do not descend from the backlog do not wait for it.
- **Test.** `chains::new_payments_that_descend_from_the_backlog_do_not_keep_it_from_being_pulled`, which heals in 23 s, of which the line needs 20; `new_payments_that_do_not_descend_from_the_backlog_do_not_wait_for_it`; `wallets-partition.toml`.
  Real nodes on that line heal in 23 s too, and it is full from the first second.
  `wallets-partition.toml` healed in 13 to 18 s in 11 simulations of 16 or 36 nodes, and in 12.9 and 24.8 s on 6 and 10 real ones. One more run of those ten was void for overload:
  it healed in 20.2 s, but 22% of its answers were `busy`, and the cause was not found.
- **Cost.** Up to 65,536 IDs of dropped orphans. New payments that descend from a backlog arrive when it does, and some are fetched twice.
  In a simulation of 14 nodes on lines of 100 Mbit/s, letting the others pass took the heal from 18.2 to 23.0 s, and the bytes for each gained from 1.11 to 1.27.
- **Failed attempts.** Giving up on what is new after 1 MiB of orphans in a row, and not 4: one burst from wallets then held the rest up for 15 s. Asking a peer over its share for nothing new: with half the load in wallets, unrelated payments took 11.0 s at p99 during the heal, and now take 1.7 s. Refusing a limited peer's own submissions: without receipts it answers `busy`. Limiting pulls by the newest awaited parent: the flood drags that to the present. Finding dropped orphans again by comparison: the hole at the head closed late.
- **Attacked.** Heals of 60 s on a line of 100 Mbit/s, with 64 parents, diamonds, chains of 64 KiB, two restarts on the way, and peers without feature 4. No child came early and no node was ready early. Chains of 64 KiB healed in 29 s, for 1.6 times their bytes.
  A stranger's 60,000 forged orphans in one slice kept twenty missed payments there back for 22 s, where 3 s is usual, since they counted as held. They no longer do where they outnumber the peer's claim: `forged_orphans_hide_no_payment_in_their_slice`. In a slice with nearly as many real ones they still count, and cost sketches that fail.
- **Attacked again.** From 20 to 20,000 forged orphans, mostly few enough to count as held, in slices of 120 to 20,000 of which 1 to 500 had been missed. All came within 3.9 s of the heal, against 3 s without orphans.
