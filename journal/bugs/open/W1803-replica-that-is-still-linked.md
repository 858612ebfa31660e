# W1803: a replica that was behind, and still linked, vouches for a loss

- **Kind:** Wrong answers
- **Summary:** If its pool vanishes or its newest segment is damaged after a crash, a node denies a lost payment once it has caught up with a peer that had fallen behind in the last 30 s of its run, or has given up its own pool since. It takes every other holder to be away.
- **State:** open. It is what is left of [W1506](../closed/W1506-replica-that-was-behind.md) and [W1483](../closed/W1483-peer-without-its-pool-vouches.md).
- **Found by:** reading those fixes for their limits.
- **Cause:** A [replica](../../decisions/losses-without-ids.md) that is linked at a crash counts as having all that had come. Nothing on the wire tells that a peer has given up its pool.
- **Not built:** To treat those like the ones that have left. Under load comparisons confirm no peer up to the log's end, so the node would have to meet all its former peers again, and every such loss would refuse until expiry.
- **Test:** The case `replica_that_was_still_linked_vouches_for_a_loss` is expected to fail.
