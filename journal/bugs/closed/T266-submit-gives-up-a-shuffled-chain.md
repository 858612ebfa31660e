# T266: `submit --whole` gave up a long shuffled chain under a limit

- **State:** fixed.
- **Found by:** testing of the clients' fixes.
- **How it showed:** 2,000 links at 50 a second: status 3, with one paid. 600 got through.
- **Cause:** What was set aside was always sent just after the rest, and so took all of the allowance only to hear `missing_parents` again. The input, which held the parents, hardly moved.
- **Fix:** After a rest the input goes first, unless something has been accepted or 5 s have passed. While the input moves on at a limit, what is set aside keeps its patience.
- **Wrong guess:** That the patience alone was at fault. With only that renewed, still one was paid. And that it would have to read ahead.
- **Test:** The case `submit_gives_up_a_shuffled_chain_under_a_limit`.
- **Cost:** None. Each line that comes before its parent still uses the allowance twice, so those 2,000 take about 95 s in place of 40.
