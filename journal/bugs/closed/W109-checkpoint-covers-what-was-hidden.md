# W109: a portable cursor vouched for payments that a wrong clock had hidden from its follower

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A follower was behind when the clocks of its node and of that node's only peer jumped three hours ahead. It read a page there, and moved to a sound node, which left out 100 payments that it had never been given.
- **Cause:** A follower was given any checkpoint whose end it had read past, even if what that covered had been hidden in between.
- **Fix:** In the checkpoint that a follower is given, the ranges that reach below the floor match no pool. And no checkpoint is given out that was taken before the floor last fell.
- **Test:** The case `checkpoint_covers_what_a_wrong_clock_hid`, and `store: what_a_wrong_clock_hid_from_a_follower_is_given_at_another_pool`.
- **Cost:** Most followers now have their own copy of a checkpoint, of under 1 kB. With right clocks those ranges differed between pools anyway.
