# L35: a damaged record of the time is believed

- **State:** fixed.
- **How it showed:** Bits were flipped in each small file of a real node. Of 42 flips in `time`, 7 left a node with no peer `busy` and unready, also after a restart. With a peer that ended after 11 s.
  If the node then started with its clock three hours ahead, it deleted all 20 payments that it had accepted. With an undamaged file it kept them.
  A lower last field in `uptime` does the same. A damaged `expiry`, with the clock ahead, makes a lone node answer 404 for what it accepted, but deletes nothing.
  And a lower `time`, with the clock behind, makes it accept by that clock.
- **Cause:** These files had no checksum, so any number that parsed was taken for a time that the node had reason to believe. That refutes a right clock, or confirms a wrong one.
- **Fix:** Each record has a checksum, in `wrong-clock` too. In `time` it is written in spaces and tabs, which 0.1.0 ignores. Within one boot, `uptime` stands in for a damaged `time`, and [a copy](W61-damage-revives-after-a-reboot.md) for a damaged `expiry`. Otherwise a damaged record counts as missing.
- **Tests:** The case `damaged_time_confirms_a_wrong_clock`. `damage_to_the_time_confirms_no_wrong_clock`, the two after it and `a_damaged_refutation_is_not_believed` flip every bit.
- **Cost:** 32 bytes in `time`. With a damaged `uptime` a node knows as little of its downtime as after a reboot, and with a damaged `wrong-clock` it trusts its clock until it has a peer.
  A `time` that 0.1.0 wrote has no checksum, and is believed until it has been replaced, which takes room on the disk.
- **Attacked:** In 48 runs of a real node, these files were cut short, zeroed, flipped or removed, or the disk was full, mostly with the clock three hours wrong. In twelve, 0.1.0 ran on the folder too. Nothing was lost, and each release read the other's `time`.
  With the clock ahead, and before the fix for [W58](W58-step-after-the-first-payment.md), the node answered 404, as after a reboot, if `time` or `expiry` was removed, if both `time` and `uptime` were damaged, or if a full disk had left no room to add those files to a folder of 0.1.0.
- **Since [L42](L42-downtime-passes-for-a-correction.md)** all such evidence is in `expiry` and its copy. The tests are now `node: no_damage_to_one_copy_loses_anything` and `a_refutation_outlasts_a_run_of_an_earlier_build_unless_it_is_damaged_too`, beside those of `time` and `uptime`.
