# T1060: a node that stops while its clock is hours behind refuses for a lifetime

- **Origin:** It came with [gaps](../../decisions/evidence.md), so 0.2.1 does not have it.
- **Found by:** the first run of the audit on gaps. `tumult` failed by it in three runs of five, and in none of three on 0.2.1. So did `pairs`, `bequest`, `squeezed` and `recopied`, in one run each.
- **Cause:** The gap of a peer that the node was catching up with ran from that peer's oldest unmet count to the latest stamp by the node's own clock. So it could end before it began.
  The next start could not read that line, and took it for a lost record: a gap of all stamps, which no peer ends. It logged nothing.
- **A wrong guess:** that a full disk had cost the record. Two of the three nodes had had disk faults, but each gap's `since` was three hours old.
- **Fix:** Such a gap has no end until the node has caught up, as for any wrong clock.
- **Test:** The case `stop_with_a_clock_behind_leaves_a_gap_for_a_lifetime`. Every story now also passes its gaps through their text at each restart.
