# T1731: a node that has missed a surge pulls it from several peers, beside its replay

- **State:** fixed.
- **Found by:** `surge-outage.toml` at 250,000 tx/s, with a record of the way by which each of a sample of payments came.
- **How it showed:** Overhead was 9 to 20 B a payment, for a limit of 8. Each of the two nodes that had lost power received up to a million payments twice.
- **Cause:** Four in five of all duplicates came by two pulls, mostly 1 to 3 s apart. A slice holds 16,000 there. Claims waited for the replay only if they were not urgent and their own peer's landmarks were arriving, and an overdue one was pulled from the next peer too.
- **Fix:** While a lane has over 30,000 a second admitted, all claims wait that are older than its end. See [the decision](../../decisions/surge-250.md#the-nodes-that-come-back).
- **Test:** `what_the_flood_has_missed_waits_only_for_a_fast_lane_that_will_bring_it`, in the tests of `pull::pulls`. No story has such a rate and such slices.
- **Cost:** Such a node gets what the flood missed just before the lane began only with the rest of the backlog. A peer that delivers so many valid payments a second holds those claims up for as long as it goes on.
