# L66: a peer that was left ahead counted for an all-clear once the node's own clock was right

- **State:** fixed.
- **Found by:** the attack on the fix of [L60](L60-all-clear-after-a-reboot.md).
- **How it showed:** A node and its one remaining peer jumped ahead by less than a `ttl`. The node was put right, and its stop said that the pool may be removed. The peer expired 20 payments early.
- **Cause:** A peer that agreed with the reckoning was held only against words that were earlier than the wall clock. And a reboot that set the clock back dropped the earlier words.
- **Fix:** A peer that is ahead of the wall clock is held against every word. For a reboot, see [L67](L67-all-clear-from-an-only-peer-left-ahead.md).
- **Test:** The case `all_clear_from_a_peer_left_ahead`, and `protocol: nor_once_its_own_clock_is_back_from_a_jump_that_hides_nothing`.
- **Cost:** None was seen.
