# N1: a heal starved when wallets spent their last payment

- **State.** Fixed.
- **How it showed.** After a cut of 90 s at 7,000 tx/s, a node on a line of 100 Mbit/s still lacked 528,704 of 630,000 a minute later.
- **Cause.** All that was new descended from the backlog. It became orphans, which were dropped for want of room, and then pulled again ahead of the backlog.
- **Fix.** Oldest first, while that gets anywhere: a peer over its share is asked only for possible parents, and the newest slices no longer go ahead while orphans pile up. A dropped orphan leaves its ID, which counts as held in comparisons, and is pulled again when its parent comes or expires. An orphan does not count as held for readiness.
- **Test.** `chains::new_payments_that_descend_from_the_backlog_do_not_keep_it_from_being_pulled`, which heals in 22 s.
- **Cost.** Up to 65,536 IDs of dropped orphans. New payments that descend from a backlog arrive when it does.
- **Failed attempts.** Refusing a limited peer's own submissions: without receipts it answers `busy`. Limiting pulls by the newest awaited parent: the flood drags that to the present. Finding dropped orphans again by comparison: the hole at the head closed late.
