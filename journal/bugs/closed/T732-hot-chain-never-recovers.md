# T732: a fast chain of single submissions never recovers from one late parent

- **State:** fixed.
- **Found by:** a trial as a user.
- **How it showed:** Four chains of 1,000 a second each had one payment a second late. From then on each payment was refused once. With retries at random times, five sixths were never accepted.
- **Cause:** Only 2,048 requests could wait for parents. Beyond that the oldest was refused, which is the one that all the others wait for.
- **Fix:** 9,000 may wait, beside the submissions under way, and a chain is cut at its far end. [The journal](../../decisions/hot-chains.md) has the figures.
- **What is left:** Chains that fall much further behind, and whose links are retried one by one, can still fail to catch up. On a stream, 32,000 may wait.
- **Tests:** `a_long_chain_behind_a_late_parent_is_cut_at_its_far_end_and_no_other_child_is` and `requests_that_wait_for_parents_do_not_count_among_the_submissions_under_way`.
