# L74: the all-clear rested on a peer that was far ahead, if the payments were stamped ahead too

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** All clocks were 100 s ahead when 20 payments were accepted, with a `ttl` of 150, and then jumped as far again. The node was put right, and its stop said that the pool may be removed. Its peers deleted them 52 s after the OK.
- **Cause:** [L67's fix](L67-all-clear-from-an-only-peer-left-ahead.md) took what is stamped later than the node's clock allows for safe with any peer that agrees with the reckoning.
- **Fix:** One rule for all of L60, L66 and L67, without the reckoning. A peer that is ahead of the wall clock, or of a word against that, counts only if by its own clock it will keep the whole pool for a `ttl` from now. That is safe whoever is right.
- **Test:** The case `all_clear_after_two_jumps`, and `protocol: nor_if_all_that_it_holds_was_stamped_between_two_such_jumps`.
- **Cost:** A node whose clock is too far behind gets no all-clear until that is put right, unless its pool is younger than `max-clock-error`.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
