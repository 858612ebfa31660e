# W61: a damaged `expiry` brings back what expired during a reboot

- **State:** fixed. The fix of [L35](L35-damaged-time-is-believed.md) had caused it.
- **How it showed:** A node of three lost power every few seconds, and its peers never had time to confirm its clock. After one such loss it listed payments that had expired some 15 s before.
  That loss was imitated, so the machine kept its boot ID, and `expiry` is not synced. Its files were not kept. After a real loss of power no such record counts.
- **Shown again** on a lone real node with a `ttl` of 4 s. It was down for 8 s and lost its records of the uptime, as in a reboot, and then answered 404. Restarted with `expiry` emptied, it answered 200. With that file intact, 404.
- **Cause:** The last time that the node believed stood in for a damaged `expiry`. After a reboot that lags by the downtime, which then looks like a step of the clock.
- **Fix:** The file has a second copy, and only that stands in for it.
- **Test:** `node: damage_to_that_brings_back_nothing_that_was_hidden` fails without it.
- **Cost:** One more unsynced write at each save. If both are damaged, the node hides by its wall clock, as it does after a reboot.
- **Rerun:** The five trials of crashes, clocks and expiry, with the seed that had shown it, broke no promise in one run, nor in one more with the fix of W62. Their timing is not the same from run to run.
- **Attacked:** In 62 runs of a lone real node, with and without an imitated reboot, and with the clock set ahead while it ran, while it was down, or not at all. Either file or both were emptied, torn or some seconds stale, or `uptime`, `time` or `clock-steps` was torn.
  53 gave the right answers, the case above among them. One showed [W62](W62-damaged-steps-revive-after-a-reboot.md), and eight [W63](W63-both-records-of-hiding-damaged.md).
- **Since [L42](L42-downtime-passes-for-a-correction.md)** all such evidence is in `expiry` and its copy. The tests are now `node: no_damage_to_one_copy_loses_anything`.
