# T41: the list of debts takes a full node's folder beyond `--max-pool-size`

- **Kind:** Stops, warnings and costs
- **Summary:** A full node's folder can be a few MB larger than `--max-pool-size`. *No fault needed.*
- **State:** open. The pool itself stays within its size.
- **What you may still see:** With many peers or many restarts, the folder can be a few MB beyond that size.
- **How it showed:** The audit's `squeezed`, which measures the whole folder, found it 1 kB to 215 kB over 16 MiB in three runs of four. One of the three was at `f97a773`. Sampled all the time, it was up to 1.2 MB over.
- **Cause:** A full node cannot fetch what its peers show, so it keeps a debt of 10 to 30 kB for each, and more after each restart, up to 64. `debts.txt` lies beside `pool/`, is not counted, and exists twice while it is saved.
- **Test:** The case `debts_take_a_folder_beyond_its_size`, which is expected to fail. Its control measures `pool/` alone, and passes.
- **Fixes that were weighed, and not built:** Counting the list comes too late, since it grows once the pool is full, and would let strangers take clients' room. Reserving its greatest size would take a quarter of a pool of 16 MiB.
  Saving less of it would let a node be ready after a restart without what it was shown. Joining the debts of one peer would remove most of it, but changes what readiness rests on.
- **Failed attempt:** `2d40cc95` held the record to the 200 KiB of its second copy, and the case passed. But that abridges the debts, so by reading a restart would leave their stamps unproven until they expire. Two hours without digests are worse than a megabyte, so it was taken back.
