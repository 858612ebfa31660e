# T18: a node that was cut off said `busy` to new children whose stamps grew too old while they waited

- **State:** partly fixed. It remains for a stamp that grows too old within the first 3 s of the wait.
- **How it showed:** With a `max-clock-error` of 5 s, 6 of 437 new submissions to a node that was cut off got `busy`. Each was a child that had waited 5 to 8 s when the cut healed.
  With the default of 2 minutes it takes a stamp that is within 8 s of being too old when it comes. `4d7d72a` does the same.
- **Cause:** The stamp is judged again when the parent comes, since an OK must leave a whole `ttl`. That gives `clock`, which a node that has not caught up turns into `busy`, as it may be a repeat.
  But the child came in time, the node was neither full nor overloaded, and the same bytes will not be taken later.
- **Fix:** After 3 s, a child waits only while it could still be accepted, and is then told which parents are missing.
- **Test:** `a_child_is_handed_back_before_its_wait_can_make_its_stamp_too_old`, and the case `child_grows_old_while_it_waits`. The case `child_grows_old_early_in_its_wait` is expected to fail.
- **Cost:** If another node has accepted such a child, it gets `missing_parents` where the rest of the wait might have brought it.
- **Attacked:** only by reading, for pauses, a small `max-clock-error` and chains in one batch, which found no hole.
- **Failed attempts:** A node that has not caught up handed such a child back at once. That passed the first case, but the contract has `missing_parents` follow a wait of a few seconds,
  and `a_child_whose_stamp_grows_too_old_while_it_waits_is_not_promised_less_than_a_ttl` demands `clock` of a node that has never had a peer. The protocol cannot tell that node from one that is cut off.
