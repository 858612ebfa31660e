# T291: a clean stop under load can save a debt that only one peer can settle

- **State:** open. The fix of [W351](../closed/W351-what-came-during-a-stop.md) caused it, and stays, since that was a wrong answer.
- **Found by:** testing of the fixes of denials.
- **How it showed:** At 5,000 tx/s, a stop of 0.2 s took in over 512 payments. Both nodes handed over, and all pools were equal.
- **Cause:** Names beyond the quota become a debt of four minutes of stamps, with no fingerprint.
- **What is left:** A quota of its own for what comes during a stop, since those IDs are of bodies that the node has read.
- **Test:** The case `clean_stop_under_load_leaves_a_blind_debt` is expected to fail.
