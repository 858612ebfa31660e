# T66: a node whose clock is 70 s ahead is unready for 30 s after a heal

- **State:** open.
- **Found by:** the audit's `spanned`.
- **How it showed:** Under 2,000 tx/s, such a node held everything within 5 s of a heal, and said for 30 s that it was comparing its pool. With a right clock it was ready in 2 s. So it was on `9969ad98` too.
- **Cause:** Not traced. To that node, all new traffic looks 70 s old.
- **Fix:** Nothing was tried.
- **Test:** The case `clock_ahead_stays_unready_after_a_heal`, which is expected to fail.
- **Cost:** None.
