# L60: the false all-clear of L58 was still given if a reboot had put the clock right

- **State:** fixed.
- **Found by:** the attack on the fix of [L58](L58-all-clear-once-the-clock-is-right.md).
- **How it showed:** A node and its one remaining peer jumped three hours ahead. The node was rebooted with the right time, and its stop said that the pool may be removed. Its 20 payments were then at no node.
- **Cause:** Hiding was held against the peers' words, which a reboot can drop, and not against the wall clock.
  The same mistake was in the judging of a peer's clock, which was held against the node's own and not against the words. After a jump of one hour, that peer would have expired the payments an hour early.
- **Fix:** Both are held against the wall clock and the words.
- **Test:** The cases `all_clear_after_a_reboot_puts_the_clock_right` and `all_clear_from_a_peer_that_shares_a_doubted_jump`, and `protocol: nor_if_a_reboot_has_done_that` and the story after it. Both failed before.
- **Cost:** While half of a node's peers say that its clock is ahead, a peer that shares that clock does not count for an all-clear.
