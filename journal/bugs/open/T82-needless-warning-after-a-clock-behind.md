# T82: followers warn in vain after a new node's clock was hours behind

- **Kind:** Stops, warnings and costs
- **Summary:** Followers can warn in vain that payments have expired: after a clock's correction, a peer's death, a move, damage that is mended, or one path's outage of a `ttl`.
- **State:** open. It is left of [W138](../closed/W138-overdue-by-a-refuted-clock.md).
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** A node with an empty folder started 3 h behind, and was put right. Its followers had missed nothing, and said that payments may have expired unread.
- **Cause:** Such a node has no other time to date their checkpoints by, so the step looks like an absence.
- **Fix:** Two were thought through, and each would lose a warning that is due. To date checkpoints by what peers say lets wrong peers date them in the future.
  To add the correction to those that were dated before it forgives a follower that came back meanwhile from a long absence, which the wrong clock hid. This very warning is the only one that it gets.
  It would take a mark in each cursor that its follower began after the clock went wrong, which earlier releases would refuse.
- **Test:** The case `overdue_after_a_clock_that_was_behind` is expected to fail.
- **Cost:** None.
- **Other forms:** The fixes of [W179](../closed/W179-no-overdue-for-what-was-owed.md) and [W168](../closed/W168-follower-from-a-parted-site.md) warn where a node cannot tell whether something was missed.
  Under load, the first did in five of six runs in which a peer died for good 0.4 s after the node's start, and in none of three in which all came back. The second did at 4 of 236 moves, all to a node that had just restarted.
- **A third fix was thought through,** and not built: to move a new follower's first checkpoint on by the correction, if peers had said that the clock was as far behind. A machine that is frozen for three hours between that follower's start and its own first link
  gives the node the very same inputs, and there the warning is due. The case's followers start before the first link, so it would not have passed. [W267](../closed/W267-no-warning-after-a-long-partition.md) adds another form.
- **No client can mend it.** A node says only `overdue`, for a follower that is a `ttl` behind and for a debt that has expired unpaid alike. By its own clock, a follower could rule out the first but not the second.
