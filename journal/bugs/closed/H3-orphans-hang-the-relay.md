# H3: one stranger hung the relay thread for 12 to 24 s

- **State.** Fixed.
- **How it showed.** A stranger sent 8,000 orphans that each lacked the same 32 parents, and then those parents, the newest first.
- **Cause.** An orphan was filed under its newest missing parent, and all its parents were looked up again at each arrival.
- **Fix.** It is filed under a random missing parent, so about five times in any order. At most 32,768 parents are looked up again between two ticks, and the rest wait for the next.
- **Test.** `orphan_attacks::parents_that_many_orphans_share_cannot_stop_the_node`.
- **Cost.** More than that many orphans take more than one tick to admit.
- **Attacked.** The limit slowed honest payments with 64 parents, since each look at an orphan counted as 64 look-ups, however few it made. A newcomer took 56 s and 2.3 times the bytes, and a heal 47 s. Now only those made count: 20 s and 1.3 times, and 24 s, where payments of that size with one parent take 17 s. `a_newcomer_catches_up_when_payments_have_as_many_parents_as_is_allowed`.
