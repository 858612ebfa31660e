# N22: one parent that is lost for good holds up payments that have nothing to do with it

- **State:** fixed, for up to 67 million descendants, which is more than all the traffic of two hours at the peak.
- **How it showed:** A node had the only copy of a parent and its child, and one bit of the parent was flipped. It then admitted a payment from a peer, and served it by its ID.
  But a new follower had not been given it after 30 s, a child of it got `busy`, and the node was not ready. With the child damaged instead, the follower got it and its child was accepted.
  Among three real nodes under load, p99 was 139 s, and 79 of 1,538 requests got `busy`.
- **Cause:** The [check after damage](../../decisions/parents-after-damage.md) stopped at the first parent that was missing, until that was back or had expired, which can take two hours.
  Streams that had crossed the damage went no further than the check, and no child was confirmed before it ended. Only that parent's descendants need to wait.
- **Fix:** After 5 s the check [holds those back](../../../docs/store.md#parents-after-damage) and goes on. They are listed once the parent is back or has expired. A child is confirmed once the check has passed it.
  Among the three nodes, p99 is now 0.8 s, and no promise that was checked is broken.
  At first all waited as before if there were over 262,144 descendants. So many are now only marked by position (`marks.rs`), and the check begins anew once a lost parent is back or has expired.
- **Test:** `a_parent_that_nobody_has_holds_up_only_its_descendants`; the store's `so_they_do_when_the_descendants_of_what_is_lost_are_held_back`, which also passed 1,500 seeds, and the last five in its file;
  the case `lost_parent_holds_up_strangers`. Of those five, `others_do_not_wait_for_so_many_…` stalled without the marks.
- **Cost:** Until the parent is back or has expired, the node is still not ready and refuses a whole listing. Its children and streams wait for the compactor's next round, about half a second.
  Released payments come out of their order of admission. A cursor that has passed over some is longer, 0.1.0 refuses it, and after a restart or more damage it repeats all that came after the first of them.
  Marks take two or three bytes each. Among them a child's OK takes a look-up and 50 ms more. Each new check reads the log from the damage on, children wait for it, and followers get all that again.
- **Failed attempts:** None was built. A Bloom filter would do for holding back, but one false hit on a record that has been passed already hides a parent whose children are still listed.
  A bitmap of positions is exact, but takes 256 MB for a full pool, and releasing still needs a list, or else a new check of the whole log each time an ancestor expires. The marks are sparse instead, and take that new check.
- **Attacked:** The API refused as `invalid` every cursor that had passed over held-back payments, since its `_` also marks a feed's future start. It now has an `x`:
  `a_cursor_that_has_passed_over_descendants_resumes_and_brings_them_even_after_a_restart`. A search with expiry, partial returns, streams that stay open, partial listings and forged cursors found only [W30](W30-more-damage-before-the-repair.md).
  Checkpoints, keys, `from=MS` and the confirmation of children were read, without a find.
- **Attacked again:** The cursor with an `x` was read against `_`, `~` and `-`, forged debts, restarts and other nodes, and is what followers resume from in the search of [W34](W34-stream-steps-over-what-comes-back.md). Nothing was found in it.
- **The marks, attacked:** With the limit lowered to 3, a real node lost 20 parents, which came back one by one among more damage, new children and, in two of three runs, a kill. Four followers got everything in order, and no child was confirmed without its ancestors.
  They were given each line about six times. By reading, each new check also stops for 5 s again if its first missing parent is another.
