# T18: a node that was cut off said `busy` to new children whose stamps grew too old while they waited

- **State:** open.
- **How it showed:** With a `max-clock-error` of 5 s, 6 of 437 new submissions to a node that was cut off got `busy`. Each was a child that had waited 5 to 8 s when the cut healed.
  With the default of 2 minutes it takes a stamp that is within 8 s of being too old when it comes. `4d7d72a` does the same.
- **Cause:** The stamp is judged again when the parent comes, since an OK must leave a whole `ttl`. That gives `clock`, which a node that has not caught up turns into `busy`, as it may be a repeat.
  But the child came in time, the node was neither full nor overloaded, and the same bytes will not be taken later.
- **Fix:** None yet. The wait could end with `missing_parents` at the moment when the stamp becomes too old, which would be true then.
- **Test:** The case `child_grows_old_while_it_waits`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** None has been made.
