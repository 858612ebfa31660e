# H74: putting the clock right lifted a ban that was made while it was behind

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A ban for a day ended at once, when a clock that was two days behind was corrected.
- **Cause:** Its end was counted from a clock that the node knew to be wrong.
- **Fix:** It is counted from its peers' time if that is later. See [H78](H78-ban-goes-by-a-present-peer.md).
- **Test:** The case `putting_the_clock_right_lifts_a_ban`; `node: one_that_is_made_while_the_clock_is_known_to_be_behind_outlasts_its_correction`.
- **Cost:** If the peers are the wrong ones, the ban lasts longer. `peers` shows its end.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
