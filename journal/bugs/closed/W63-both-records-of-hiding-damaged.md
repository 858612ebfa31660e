# W63: with `expiry` and its copy both damaged, a clock that is set ahead hides what was accepted

- **State:** fixed. It was the cost of the fix of [W61](W61-damage-revives-after-a-reboot.md).
- **How it showed:** A lone real node accepted a payment. Its clock was set three hours ahead, while it ran or while it was down, and both files were emptied or torn. After its start it answered 404, in 8 runs of 8.
  Nothing was deleted: restarted with the clock put right, it served the payment again. With either file intact, or with no step, it served it throughout.
- **Cause:** Nothing else records the time that hiding went by. So the node hides by its wall clock, as it does after a reboot.
- **Tried:** The last time that the node believed used to stand in. That was W61: after a reboot it lags, and the files that are left do not tell that from a step. It brought back what had expired with one damaged file and a right clock, where this takes two and a wrong one.
- **Fix:** `uptime` now has the clock's earliest setting too, which stands in for both. If that is destroyed as well, nothing in the folder names this boot, and it is just what a reboot leaves.
- **Test:** `node: damage_to_both_copies_of_the_evidence_does_not_lose_the_setting_before_a_step`.
- **Cost:** One more line in `uptime`.
