# H58: one early child of an expired parent takes most of a core

- **State:** fixed. It came with the first fix of [H44](H44-early-children-hang-the-relay.md).
- **Found by:** the attack on the fixes of H44.
- **How it showed:** An orphan and an early child of a parent that was about to expire, every 2 s, took 50 to 90% of a core.
- **Cause:** The expiry released both. The client's child still lacked that parent, was filed under it again, and taken out again until the budget was spent.
- **Fix:** A client's child is looked at only when its parent is admitted or comes back, and then once.
- **Test:** `protocol: a_parent_that_expires_frees_its_orphans_and_costs_an_early_child_nothing`, and the case `child_of_an_expired_parent_spins_the_relay`.
- **Cost:** None.
