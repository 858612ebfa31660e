# T248: each restart of a node stopped its peers' 404s and digests for seconds

- **State:** fixed. It came with [every peer's no](../../decisions/every-peers-no.md), and was in no release.
- **Found by:** Running 24 real nodes through ordinary life, on three seeds.
- **How it showed:** Healthy nodes refused 18 to 28% of digests, where `16d6c9c3` refused 3 to 7%. Few of them were `partial` themselves.
- **Cause:** Two doubts passed for first-hand ones: what a stopping node leaves out, and a debt whose debtor is linked again.
- **Fix:** [Neither stops a peer's 404s now, nor the first its digests](../../decisions/which-doubts-bind.md). A question for an ID is forwarded to the debtor, and takes its own "no".
- **Test:** `ordinary_life.rs`, `a_peer_that_is_stopping_stops_no_404_but_for_what_it_has_been_sent`, and `a_debtor_that_is_back_speaks_for_itself`.
- **Cost:** One more forwarded question for each debtor that is back, until it is covered.
