# T291: a clean stop under load saved a debt that only one peer could settle

- **State:** fixed. The fix of [W351](W351-what-came-during-a-stop.md) caused it.
- **Found by:** testing of the fixes of denials.
- **How it showed:** At 5,000 tx/s, a stop of 0.2 s took in over 512 payments from a dialler, which was then retired. With equal pools, the node and its peer refused until expiry.
- **Cause:** Names beyond a link's quota become a debt of four minutes of stamps, with no fingerprint.
- **Fix:** What a stopping node leaves out may take all of the table, whatever its link.
- **Test:** The case `clean_stop_under_load_leaves_a_blind_debt`.
- **What is left:** A stop that takes in over 20,480, which is 3 s of the peak, still saves such a debt. That is a form of [T33](T33-unproven-for-a-lifetime.md).
- **Cost:** `state` can be 2 MB after such a stop.
