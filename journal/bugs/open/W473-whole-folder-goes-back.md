# W473: a node whose whole folder has gone back denies what only the later one held

- **Kind:** Wrong answers
- **Summary:** If a node's whole folder is wiped or goes back to a snapshot, payments that had reached no peer are destroyed with it, and are then denied. No node can know of them. A rollback of `pool` alone is noticed.
- **State:** open, since no design can close it.
- **Found by:** the trial of fixes for 0.2.1's known issues.
- **Proof:** Take a node that is cut off, or has no peer, and a snapshot of all its storage. In one history the machine then loses power, and starts again an hour later. In the other it accepts a payment, and an hour later is started from the snapshot.
  Its files, its clock and all that any peer has ever heard are the same in both, so it gives the same answers. To refuse in the second, it must refuse in the first: every stamp of every downtime, for a lifetime, and at its peers too.
  Then no network with a restart in the last two hours gives a digest, against the promise that faults cost only time. Another witness would have to outlive the rollback, and so lie outside the machine. That is a peer, which a node that is cut off has not, and it must accept all the same.
- **The same holds** on one volume for a pool that is overwritten in place after a loss of power, with a copy from within the last second: [see the pledge](../../decisions/pledge.md#a-loss-of-power-on-one-volume).
- **Least harm:** All that had reached a peer comes back. A payer that cannot bear the loss of one machine waits for `until=relayed`. An operator who takes snapshots puts `pool` on a volume of its own, whose rollback is always noticed.
  A start that finds a copy of a folder which was in use logs a warning, since the original may have gone on.
- **Not built:** To refuse after such a copy. It cannot be told from a crashed node's folder that has been moved to another disk, and a volume's snapshot is no copy.
- **Test:** The case `snapshot_of_a_whole_folder_denies_a_later_payment` is expected to fail.
