# T648: a dialler that comes back to another listener keeps the first one's claimed range

- **Kind:** `not_ready` without need
- **Summary:** A dialler that is killed just after a lone listener has claimed a range, and then dials another, can refuse digests of those stamps until they expire. So do its peers. 0.2.1 did not.
- **State:** open.
- **Found by:** the case of H32, after the switch to [gaps](../../decisions/evidence.md).
- **How it showed:** In three runs of three, all nodes held the same, and two of them refused every whole digest for 50 s. Debts were settled in 20 s.
- **Cause:** The dialler recalls a `held_alone` gap, which no arrival ends. The holder is alive at the gap's address. But with `--no-discovery` a node visits only its seeds, and that address is no longer one.
- **Remedy:** Give the dialler that listener as a seed, or forget the gap as [the runbook](../../../docs/runbook.md) says.
- **Test:** The case `all_wait_for_a_peer_that_dials_elsewhere` is unchanged, and expected to fail.
