# W93: a follower that went back to its first node was given the whole pool again

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** After one page at a second node, 33,766 of 35,000 came again.
- **Cause:** Back at the first node, the second page had an early position and that node's own checkpoint. It passed for a plain resumption, which leaves nothing out.
- **Fix:** A checkpoint that is ahead of its cursor is taken over like another node's.
- **Test:** `a_checkpoint_that_comes_back_ahead_of_its_cursor_is_taken_over`, and the case `moving_back_repeats_the_whole_pool`.
- **Cost:** None.
