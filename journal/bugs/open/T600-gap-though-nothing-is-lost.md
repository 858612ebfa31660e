# T600: a departed peer can leave a gap though nothing is lost

- **Kind:** `not_ready` without need
- **Summary:** If a peer goes for good in the first seconds of a heal, or is of 0.2.1 and differs, healthy nodes can refuse 404s and digests of its stamps until they expire. Their linked peers then refuse too.
- **State:** open. It is what [gaps](../../decisions/evidence.md) have left of [T33](../closed/T33-unproven-for-a-lifetime.md).
- **What you may still see:** The status names a gap whose peer never comes back, though all nodes hold the same. [The runbook](../../../docs/runbook.md) says how to end that.
- **How it showed:** In 6.5% of 1,750 of the oracle's worlds that aim at it, where debts left about 12%. The aim is 1%. It was 3.2% before [the gap for a lost side](../../decisions/lost-sites.md).
- **Cause:** Each of these leaves a range and no IDs, so only the peer's return ends it.

  | The peer | Story that is expected to fail |
  |---|---|
  | Was supplying its log, and all its samples had come | |
  | Was the last to supply a backlog, and [its samples were sparse](../../decisions/lost-sites.md) | |
  | Had marked stamps whose IDs it had yet to send, or of which it held over 4,096 alone | `a_listener_that_dies_just_after_an_answer_in_a_heal_should_leave_no_gap` |
  | Had claimed a range, and the node was killed within half a second of covering it | `nor_should_it_be_if_that_comes_at_once` |
  | Is back, but cannot be told from a clone or from another listener behind a balancer | `and_should_settle_its_debt`, and two in `balanced_debts.rs` |
  | Is of 0.2.1, and so makes no claim | |

- **Also:** A listener that restarts in a heal recalls a wait of 30 s, over all stamps, for each peer that had yet to describe its pool. Among 24 real nodes, all refused 404s and digests meanwhile.
