# H31: salvage could abort a node that had a debt

- **State:** fixed. It has been shown only in a story. It came with the fix of [W33](W33-debts-met-by-others.md).
- **How it showed:** `range end index 7 out of range for slice of length 3`, when the pool had salvaged some transactions of a slice that a departed peer had described.
- **Cause:** The store salvages and mends by itself, and the protocol is told at the next tick. In between, the slice's count was new and its keys were old, and the one was used to cut the other.
  Old keys also had the debt's sample looked for in vain, and that is not done again until the count changes.
- **Fix:** Keys are read again if they are not as many as the slice's count. The cut is bounded too, since the compactor may drop records between the two questions.
- **Test:** `protocol: a_slice_that_gains_by_salvage_before_the_node_is_told_still_meets_a_debt`.
- **Cost:** One look-up each time that a slice's keys are used.
- **Attacked:** In 400 stories, a slice of up to 900 gained and lost at random, also as many of each, up to 0.6 s before the node was told. It never aborted, denied nothing that was owed, and all spread.
  In 369 the node stayed partial, and in 367 if it was told at once and lost nothing: it had more than the debtor, who never came back ([T33](T33-unproven-for-a-lifetime.md)).
