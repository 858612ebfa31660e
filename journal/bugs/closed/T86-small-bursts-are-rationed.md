# T86: small bursts were rationed at 40% of the cap

- **State:** fixed. It came with that rule, and was in no release.
- **Found by:** the attack on [the new rule for `busy`](../../decisions/busy.md).
- **How it showed:** With no fault, a node with two unlinked peers refused 18% of a batch of 400 every 4 s.
- **Cause:** The line was measured over its idle moments too, and clients could save only a second of that.
- **Fix:** Unless the cap has been full for 3 s on end, the ration goes by the cap itself, and clients can save twice as much.
- **Test:** `busy::stories::small_bursts_for_two_peers_are_not_rationed`, and the case `small_bursts_are_rationed_far_under_the_cap`.
- **Cost:** None. Bursts whose copies take over 2 s of the cap still meet `busy`.
