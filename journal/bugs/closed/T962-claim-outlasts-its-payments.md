# T962: a claimed range outlasts its payments

- **How it showed.** The model test of claims found it by chance: all submissions were confirmed, and the range still stood. Had the node died then, its peers would have kept a needless gap.
- **Cause.** A node that has overdrawn its ration of names changes no claim that spans what it holds alone. Every range spans nothing.
- **Fix.** A node with under 16 links takes the range back at once. With more, each claim is a packet on every link, and it still waits a few seconds for its ration.
- **Test.** `the_claim_has_every_submission_that_no_peer_has_confirmed_and_no_range_once_all_are`, unchanged, with the case saved.
