# W29: what a repair had brought back was denied, and stored twice

- **State:** fixed.
- **How it showed:** The store's seeded faults, with a slowed disk: `reading everything did not meet all the damage` (seed 24566789, one run in about 12,000).
- **Cause:** A file was cut short after its repair had read it, and look-ups built a locator from what was left. The locator outlived the repair, since segments were thought only to lose records.
  So the store listed transactions that it did not find. It took them again from peers, and could not drop either copy.
- **Fix:** Rewriting a segment ends its filters and the locators of its slices, and none is kept that was built from a file that has been replaced.
- **Test:** `what_a_repair_brings_back_is_found_again_however_often_it_was_missed_before`, in the store's `vanishing.rs`. The filters have none.
- **Cost:** They are built again after a rewrite, if they pay.
- **Attacked:** by reading, and with the seeded faults on a slowed disk. Neither found a hole.
