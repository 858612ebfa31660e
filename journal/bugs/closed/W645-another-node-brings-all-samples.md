# W645: a gap ended when another node brought all its samples

- **State:** fixed before gaps replaced debts, so no release had it.
- **Found by:** [a search](../../decisions/searching-for-losses.md) that plays the same worlds on debts and on gaps.
- **How it showed:** From 1 to 17 payments deep in a backlog were denied once a second node had brought the rest.
- **Cause:** Beyond the last 1,024, samples are thinned, and their arrival ended the whole gap.
- **Fix:** A holder lists all that it holds alone, or marks the range for good. Samples now only guard against the loss of a whole side.
- **Test:** `protocol: losses::a_few_payments_deep_in_a_backlog_are_not_denied_once_all_samples_have_come_from_another`.
