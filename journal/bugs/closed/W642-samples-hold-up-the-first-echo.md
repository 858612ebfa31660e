# W642: samples held up the first echo on a thin line

- **State:** fixed before gaps replaced debts, so no release had it.
- **Found by:** [a search](../../decisions/searching-for-losses.md) that plays the same worlds on debts and on gaps.
- **How it showed:** A holder with 10 to 60 kB/s died in the first two seconds of a link, and left no gap.
- **Cause:** Over 20 kB of samples went ahead of the echo, so nothing had been shown yet.
- **Fix:** A short mark of the stamps goes ahead of a long list.
- **Test:** `protocol: losses::samples_on_a_thin_line_do_not_keep_a_holder_from_showing_that_it_has_more`.
