# H8: one stranger took 73% of a core by having slices hashed again

- **State:** fixed.
- **How it showed:** It filled 256 slices with 4,000 each, and twelve times a second added one to each and asked about them.
- **Cause:** A slice of up to 8,192 is hashed anew after each addition, and that was not charged.
- **Fix:** Each peer's questions and answers have a budget for it: 50 ms a second for all, and 1 ms of its own. New
  transactions pay for their own part. Beyond the budget, the node takes the range to differ, and answers with a fingerprint
  that matches nothing. It does not refuse, since the peer that asks need not be the one that changed the slices.
- **Test:** `a_peer_that_keeps_changing_large_slices_and_asking_about_them_has_few_hashed_again`. Under the same attack the
  node took 12% of a core, with the admissions.
  In `scenarios/rehashing-many.toml` nodes took 46% of a core before, and 15% now.
- **Cost:** Beyond the budget, comparisons go down into ranges that may be the same. The node's own probes are not limited
  so, but go at its own pace.
- **Failed attempts:** At first the budget grew with the rate of admissions, as the others do. The attacker makes that rate,
  and the test had 286 rehashes in 400 rounds.
- **Attacked:** Under a smaller form of the attack (512,000), a new node that dialled in was ready in 11 s, against 12 s on the old release, and kept its link.
