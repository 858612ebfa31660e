# T77: a pool that is too large to be read within a stop gets no all-clear

- **State:** open. It is the cost of the fix of [L24](bug-L24-promise-of-unread-damage.md).
- **Found by:** reasoning about that fix.
- **How it shows:** Beside peers that cannot read their pools in 3 s, or have over 8 GiB, a stop takes 4 s and warns that no peer is known to hold all. A pool at the peak has 20 GB.
  All is handed on as ever. After a reading of over half a second, a peer also gives no promise from 5 s later until its rest is over.
- **Cause:** A peer promises only what it has just read, and a stop takes 5 s at most.
- **Tried:** Promising the rest unread, which was L24. To read on after the stop, for a second one, would have every restart make 32 peers read 20 GB, and leave minutes for damage to go unseen.
  [Setting the pool aside](../docs/runbook.md#without-that-proof) needs no proof, and costs its room for two hours.
- **Test:** The case `large_pool_gets_no_all_clear` is expected to fail.
- **Cost:** None.
