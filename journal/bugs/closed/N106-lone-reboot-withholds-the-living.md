# N106: a rebooted lone node gave a follower nothing for a lifetime

- **State:** fixed. It was in no release.
- **Found by:** the attack on the fix of [W265](../open/W265-lone-reboot-serves-the-expired.md), which caused it.
- **How it showed:** After an ordinary reboot, `watch` got none of 30 new payments, and never any of the 35 living ones from before.
- **Cause:** That fix made the downtime a dispute. A feed stops at a disputed payment, and the disputed stamps slid along the head of the log.
- **Fix:** That fix is undone, and the four tests that it had changed are as they were.
- **Wrong guess:** That the 503s would cost only listings, and only time.
- **Test:** The case `rebooted_lone_node_withholds_living_payments`, and `node: nor_if_that_came_with_a_reboot`.
- **Cost:** W265 is open again.
