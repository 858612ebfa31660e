# W300: a bridge that starts after both networks have forgotten a parent can double its child

- **Kind:** Wrong answers
- **Summary:** A bridge that starts after both networks have forgotten a parent can make a second transaction of its child, if its node lacks the first, as in a partition. Count payments by their legacy ID.
- **State:** open.
- **Found by:** testing of the fix for [W268](../closed/W268-child-of-an-expired-parent.md), beside a legacy node that keeps payments for just one `ttl`.
- **How it shows:** As W268: a partition, a bridge that starts late, and a child that was made shortly before its parent expired. All four nodes end with two transactions, which a ledger counts once. By reading, it needs no partition if the late bridge wraps the child just as another ends its wait of 15 s. Descendants double too, until each bridge has seen the other's.
- **Cause:** The child names its parent only by the legacy ID. To the late bridge it looks just like a payment that spends a parent of last week, which must cross without it.
- **Tried:** Remembering expired envelopes, and working them out from the legacy pool. Those closed W268, but here neither has anything to go by.
  `7f3a68db` names only parents within half a `ttl`. With it this bug's case passes, and so does W268's. But given a child 25 s after its parent, with a `ttl` of 40 s, it and a bridge of 0.3.0 made two transactions, with no fault.
  Every wallet that follows the migration guide would do the same for every such child, and a ledger could get the child before a parent that is still in the pool. It was removed.
- **Not built:** To wait for the heal, since a bridge cannot tell that it is in a partition. To keep the index on disk, which would help a bridge that restarts, but not a new one.
  Nor a look-up of the parent in the legacy ledger: its envelope names its own parents' envelopes, so the bridge would have to read back to the start of the chain, and learn where earlier bridges began that.
- **Why no rule closes it:** Bridges promise to keep parents, so the first must name one that is still in the pool. The late one cannot make those bytes, since nothing that it can reach has the parent's ID. Nor may it hold the child back, since it may be the only bridge, and the parent last week's.
- **Test:** The case `late_bridge_doubles_a_child_of_a_forgotten_parent`, which is expected to fail.
