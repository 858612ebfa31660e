# W199: a holder that was back with an unreadable file settled its debt

- **State:** fixed.
- **Found by:** the attack on the fixes of the store. It is older than those.
- **How it showed:** A holder showed a backlog and was killed. It came back while the reads of that segment failed. Its peer, which had another whole outbound peer, denied the rest until the holder could read it.
- **Cause:** The holder leaves such a file out of its answers, and names its stamps only in its caveat. So it was covered, which ended the debt, and the other peer overruled the caveat.
- **Fix:** A node says by Unread which stamps it cannot read. A cover then ends no debt that has anything unmet or unproven there, and the debtor is covered anew when that changes.
- **Test:** `protocol: a_debtor_that_is_back_and_cannot_read_what_it_owes_does_not_settle_that`, `nor_what_is_only_unproven`, and the case `unreadable_holder_settles_its_debt`.
- **Failed attempt:** The first fix went by the debtor's caveat, which gives no reason. So it had to spare debts whose counts others had met, and give up after 30 s. Even so debtors waited for each other, which was one cause of [H85](H85-all-refuse-after-many-faults.md).
  A debtor of `c1710f9c` is still judged by its caveat, for unmet counts and samples only.
- **Attacked:** The first fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
- **Since IDs are [named](../../decisions/digests-and-names.md):** A return ends no name, whatever the holder can read. `protocol: a_holder_that_is_back_and_cannot_read_it_leaves_it_undenied_though_others_have_met_its_count` has the first of those corners. It also passes with names switched off, so it does not show their gain.
