# W98: a dialler's clone settled its debt

- **State:** fixed where the two have been linked at the same time. Open if the clone links only after the other's last answer.
- **Found by:** the testing of answers.
- **How it showed:** Two diallers ran from copies of one folder, behind one IP address. One was killed while a listener fetched its backlog, and the listener then denied some 500 of 600 payments.
- **Cause:** They have one pseudonym, so the clone passed for the debtor, back under a new key and without those payments.
- **Fix:** A peer that answers a question after another with its pseudonym has linked is not that one. Both are then known by their keys alone, also in `debts.txt`.
- **Test:** The case `cloned_dialler_settles_its_twins_debt`, and `protocol: a_dialler_settles_a_debt_under_a_new_key_unless_it_was_linked_while_the_debtor_still_answered`.
- **Cost:** Such a dialler that is back under a new key has to deliver all that it owed.
- **Still open:** A clone that links later looks just like a restart. Its uptime would tell, but diallers do not give that, since it would let listeners match them up. Remove `secret` from a copy of a folder.
