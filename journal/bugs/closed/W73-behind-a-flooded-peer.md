# W73: a node denied what its only peer knew that it was still being sent

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** With no fault, for 38 s, while a capped holder's batch crossed to the seed by the flood.
- **Cause:** The seed refused to deny those stamps, but told its peers that it was whole, with no caveat.
- **Fix:** A node says when it is behind, and its caveat has all else that it withholds. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `denies_behind_a_peer_that_is_flooded_a_backlog`, and `protocol: nothing_is_denied_behind_a_peer_that_is_being_flooded_a_backlog`.
- **Cost:** Nodes behind it answer 503 for as long as it does.
