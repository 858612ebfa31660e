# W62: a damaged `clock-steps` brings back what expired during a reboot

- **State:** fixed. It is a sibling of [W61](W61-damage-revives-after-a-reboot.md), and came with the fix of [W57](W57-steps-lost-to-damage.md).
- **How it showed:** A lone real node came back as from a reboot, and answered 404 for a payment that had expired meanwhile. Its clock was set three hours ahead, and it was restarted with `clock-steps` torn. It then answered 200.
- **Cause:** The last time that the node believed stood in for the damaged lines. After a reboot that lags by the downtime, until peers confirm the clock.
- **Fix:** What `expiry` had come to by then stands in, if that is later.
- **Test:** `node: damage_to_the_record_of_the_steps_brings_back_nothing_that_was_hidden_before_them` fails without it.
- **Cost:** None. W57's remains: with the steps lost, hiding goes back to the setting from before the first of them.
- **Attacked:** Only by its author. In the 62 runs of W61, this case now gives 404, and the others are as they were.
- **Since [L42](L42-downtime-passes-for-a-correction.md)** all such evidence is in `expiry` and its copy. The tests are now `node: no_damage_to_one_copy_loses_anything`.
