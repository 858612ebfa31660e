# N144: a full node mended nothing after an upgrade

- **State:** fixed. The fix of [N138](../open/N138-full-node-and-a-loss-without-a-trace.md) caused it.
- **Found by:** the attack on the fixes for mending.
- **How it showed:** A full pool of `16d6c9c3` grew from 15,999,457 to 16,370,449 B at the upgrade. After one flipped bit an accepted payment stayed 503, though the peer had it.
- **Cause:** The size now counts 16 B for each slice of a segment, also where an older release has not written them. That took the pool beyond the size up to which it mends.
- **Fix:** A start notes the segments that lack those bytes, and mending leaves them out of the size.
- **Not chosen:** To let a known ID always come back. After a loss of over a 16th, the backlog has taken its room, and the pool would outgrow its limit.
- **Test:** The case `upgraded_full_node_mends_nothing`.
- **Cost:** A start opens each `.count` once more. Until its old segments expire, an upgraded pool still counts as up to 3% fuller for everything else.
- **What is left,** by reading: a pool mends nothing while it is above a `max-pool-size` that has been lowered.
