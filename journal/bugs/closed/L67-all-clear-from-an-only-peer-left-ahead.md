# L67: the all-clear rested on a peer that was left ahead, after all clocks had jumped together

- **State:** fixed.
- **Found by:** the attack on the fix of [L66](L66-all-clear-from-a-peer-left-ahead.md).
- **How it showed:** A node and its peer jumped 100 s ahead, with a `ttl` of 150. The node was put right, and its stop said that the pool may be removed. The peer expired 20 payments early. Two reboots did the same to the case of L66.
- **Cause:** The reckoning had followed the jump, and the words had been outvoted. The wall clock alone did not count against a peer, since it may have been set back.
- **Fix:** It counts, if the pool has anything alive that is stamped no later than that clock allows. That needs no memory, so no reboot can lose it.
  [L74](L74-all-clear-after-two-jumps.md) has made that stricter.
- **Test:** The case `all_clear_from_an_only_peer_left_ahead`, and `protocol: nor_if_all_had_jumped_together_however_often_it_is_rebooted`, which failed before.
- **Cost:** A node whose clock has been set back by less than the age of its pool gets no all-clear until that is put right.
