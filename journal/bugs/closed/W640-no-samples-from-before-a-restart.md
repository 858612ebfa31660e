# W640: a holder that had restarted gave no samples from before its last thousand

- **State:** fixed before gaps replaced debts, so no release had it.
- **Found by:** [a search](../../decisions/searching-for-losses.md) that plays the same worlds on debts and on gaps.
- **How it showed:** Its peer denied 60 payments that lay behind 1,100 others in its log, once it had died.
- **Cause:** A start filled the samples only from the newest 1,024 stamps, so the thinned levels were empty.
- **Fix:** After a start a node takes all that it holds to be held alone, until a peer confirms it. It lists that, or marks its stamps.
- **Test:** `protocol: losses::a_holder_that_has_restarted_gives_samples_from_before_its_last_thousand`.
