# T470: a restart on a full volume passed for a rollback

- **State:** fixed.
- **Found by:** stress testing of 0.2.1.
- **How it showed:** The pool's volume had no free inode during one run. The next start logged that the pool had gone, and a network of one refused 404s and digests for a lifetime.
- **Cause:** A clean stop noted a cursor, with the tag of a run whose `.run` file could not be made.
- **Fix:** [The pledge](../../decisions/pledge.md) names only transactions that the pool has synced, and a start looks for those by ID.
- **Test:** The case `restart_on_a_full_volume_passes_for_a_rollback`.
