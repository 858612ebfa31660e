# H85: after many faults at once, all nodes refused 404s and digests

- **State:** fixed. Nothing was lost or denied.
- **Found by:** The audit's `tumult`.
- **How it showed:** Eight nodes with two outbound links were struck three at a time, by bad disks, wrong clocks, cuts, stops and wipes, among late stamps. Two minutes after the last fault all were linked and refused every 404 and whole digest, and some were not ready. `c1710f9c` failed three runs of four.
- **Cause:** [Three rules](../../decisions/spreading-doubt.md#the-three-causes) let one node's doubt hold up all others until expiry. The chief one: a node that a departed dialler owed something made all its peers wait, and that debt ends only once one of them is whole.
- **Fix:** A debt holds up other nodes for 30 s. A debtor's caveat no longer keeps it from settling. A caveat dies out among nodes that dial each other.
- **Tried:** Ending [W199's](W199-unreadable-holder-settles-its-debt.md) wait after 30 s in every case, and later curing the spread of caveats alone. The trial still failed after each.
- **Test:** `protocol: tumult.rs`, `nodes_that_start_together_wait_for_one_that_is_owed_something_only_for_the_time_of_a_heal`, `a_debtor_that_is_back_without_what_it_owes_settles_that_though_it_is_unsure_of_those_stamps`,
  and the case `heal_spreads_one_listeners_doubt`. In 16 runs of that trial, on two builds, all nodes settled within 42 s with nothing unproven. Two of them failed otherwise: in one the audit took a listing that was broken off for a fault of its own, and the other showed [T113](../open/T113-late-to-deny-in-the-audit.md) before any fault. A later build passed eight runs of eight.
