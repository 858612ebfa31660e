# T18: a node that was cut off said `busy` to new children whose stamps grew too old while they waited

- **State:** fixed.
- **How it showed:** With a `max-clock-error` of 5 s, 6 of 437 new submissions to a node that was cut off got `busy`. Each was a child that had waited 5 to 8 s when the cut healed.
  With the default of 2 minutes it takes a stamp that is within 8 s of being too old when it comes. `4d7d72a` does the same.
- **Cause:** The stamp is judged again when the parent comes, since an OK must leave a whole `ttl`. That gave `clock`, which a node that has not caught up turns into `busy`, as it may be a repeat.
  But the child came in time, the node was neither full nor overloaded, and the same bytes will not be taken later.
- **Fix:** Such a child gets `missing_parents`, with the parent that came too late. That was true for as long as the child could be accepted, and unlike `clock` it denies nothing.
  After 3 s, a child waits only while it could still be accepted.
- **Test:** `a_child_whose_stamp_grows_too_old_while_it_waits_is_not_promised_less_than_a_ttl`, `a_child_is_handed_back_before_its_wait_can_make_its_stamp_too_old`,
  and the cases `child_grows_old_while_it_waits` and `child_grows_old_early_in_its_wait`. The first [used to demand](../../changed-tests.md#correctness-a-parent-that-comes-too-late) `clock`.
- **Cost:** The wallet learns of `clock` only when it sends the child again. If another node has accepted such a child, it gets `missing_parents` where the rest of the wait might have brought it.
- **Attacked:** the limit of 3 s only by reading, for pauses, a small `max-clock-error` and chains in one batch, which found no hole.
  The new answer too only by reading. The client sends the same bytes again, and wraps anew on `clock`. The bridge does not take the parent for lost, since it had not seen the node hold it. The answer can come in less than the contract's few seconds, and names a parent that the node has just got.
- **Failed attempts:** The limit of 3 s alone left the stamps that grow too old sooner. Handing those back at once would have `missing_parents` follow no wait at all, even if the parent never comes.
