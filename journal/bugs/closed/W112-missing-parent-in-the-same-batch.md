# W112: `missing_parents` for a parent that is in the same batch

- **State:** fixed. It came with the first fix of [H44](H44-early-children-hang-the-relay.md).
- **Found by:** the attack on the fixes of H44.
- **How it showed:** One client kept sending batches of 900 children of 64 parents, stamped ahead. Another's chains of five, sent last first, got `missing_parents` after 8 s, 17 times in 20.
- **Cause:** The budget for releasing children was one for each tick, and the highest stamps went first. When its wait ended, a child was told of a parent that had only been waiting for its turn.
- **Fix:** The budget is for one step, and the next step follows at once. Children take their turns in the order in which their parents came, each followed by its own. One whose parents may only be waiting for their turn is told `busy`.
- **Test:** `protocol: a_chain_that_comes_last_first_is_accepted_promptly_behind_a_crowd_of_early_children`, and the case `missing_parents_for_a_parent_in_the_same_batch`.
- **Cost:** None.
