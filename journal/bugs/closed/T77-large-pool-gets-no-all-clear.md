# T77: a pool that is too large to be read within a stop gets no all-clear

- **State:** closed: [a stop claims nothing](../../decisions/a-stop-claims-nothing.md), and a node is retired by `tidewire import`. It was the cost of the fix of [L24](L24-promise-of-unread-damage.md).
- **Found by:** reasoning about that fix.
- **How it shows:** Beside peers that cannot read their pools in 3 s, or have over 8 GiB, a stop takes 4 s and warns that no peer is known to hold all. A pool at the peak has 20 GB.
  All is handed on as ever. After a reading of over half a second, a peer also gives no promise from 5 s later until its rest is over.
- **Cause:** A peer promises only what it has just read, and a stop takes 5 s at most.
- **Tried:** Promising the rest unread, which was L24. To read on after the stop, for a second one, would have every restart make 32 peers read 20 GB, and leave minutes for damage to go unseen.
  [Setting the pool aside](../../../docs/runbook.md#starting-afresh) needs no proof, and costs its room for two hours.
- **Why no stop can have it:** Take two runs that differ only in that one record of the peer's rots just before the signal. Until the peer reads that record it acts alike in both, and an all-clear loses the payment in the second.
  So an all-clear needs every record read after the signal, and a stop has 5 s: 4 GB/s at the peak, where the case's disk has 5 MB/s. To go by the scrub, by a file's times or by an earlier stop's reading is L24 again.
  Asking only about what the node itself accepted is too, since its copy of another's payment may be the last sound one. Nor may the warning go, since older instructions take its absence for an all-clear.
  What would cure it is a way to retire a node that takes minutes, and is not a stop. That is a new feature, by which any stranger could have a peer read 20 GB.
- **Test:** The cases `handover_waits_for_a_peers_slow_disk` and `import_is_killed_and_run_again`.
- **Cost:** None.
