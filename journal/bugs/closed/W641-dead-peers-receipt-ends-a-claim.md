# W641: the receipt of a peer that had died still ended a claim

- **State:** fixed before gaps replaced debts, so no release had it.
- **Found by:** [a search](../../decisions/searching-for-losses.md) that plays the same worlds on debts and on gaps.
- **How it showed:** A holder named one of 60 payments of its own that nobody else had, and the others were denied after its death.
- **Cause:** What one peer had confirmed stayed so when that peer's link ended.
- **Fix:** A node tracks which live peer holds what, and holds alone again what a departed one had confirmed.
- **Test:** `protocol: losses::a_holder_claims_again_what_only_a_peer_that_has_died_had_confirmed`.
