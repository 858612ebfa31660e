# W98: a dialler's clone settled its debt

- **State:** fixed, since [only proof of identity settles a debt](../../decisions/who-settles-a-debt.md). `places::nor_if_the_debtor_names_nothing` is the last form's test. The rest of this page is the way there, and its "still open" is of that time.
- **Found by:** the testing of answers.
- **How it showed:** Two diallers ran from copies of one folder, behind one IP address. One was killed while a listener fetched its backlog, and the listener then denied some 500 of 600 payments.
- **Cause:** They have one pseudonym, so the clone passed for the debtor, back under a new key and without those payments.
- **Fix:** A peer that answers a question after another with its pseudonym has linked is not that one. Both are then known by their keys alone, also in `debts.txt`.
- **Test:** The case `cloned_dialler_settles_its_twins_debt`, and `protocol: a_dialler_settles_a_debt_under_a_new_key_unless_it_was_linked_while_the_debtor_still_answered`.
- **Cost:** Such a dialler that is back under a new key has to deliver all that it owed.
- **A clone that links later** looks just like a restart, so a dialler now says [where it runs](../../decisions/where-a-node-runs.md). See `protocol: a_clone_that_links_after_the_debtor_has_died_settles_nothing_on_another_machine_or_volume`, and the case `clone_that_starts_later_settles_a_debt`.
- **Still open:** Where [that does not tell](../../decisions/where-a-node-runs.md#what-it-does-not-tell). Remove `secret` from a copy of a folder.
- **Why no fix is possible:** A copy of a folder that is started on a machine of the same name, after the original has died, is byte for byte what the original is after a reboot that took its last writes, or after its backup was restored.
  The listener receives the same in both, so it answers alike. After the reboot it must come to give digests, and beside the clone it must not. Only the operator knows which it was.

## Since IDs are named

What a peer shows and does not send is now [turned into IDs](../../decisions/digests-and-names.md), which are not denied until they arrive or expire, whoever passes for that peer. `protocol: nor_does_one_on_a_machine_of_the_same_name` passes,
and so does the case `named_payments_outlast_their_holder`.

**Still open** for what has no name: the rest of a backlog of over 4,096, or 512 from a dialler, what a holder had no time or upload to name, and all that a peer of `c1710f9c` has shown.
One name is enough to stop whole digests, but the others can get a 404. `nor_should_it_if_the_debtor_names_nothing` is expected to fail. For those, the argument above stands.
