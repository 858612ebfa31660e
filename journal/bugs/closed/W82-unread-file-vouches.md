# W82: a node with a bad sector denied nothing itself, but vouched

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** Its peer denied what lay in that sector, and gave a short digest as whole.
- **Cause:** Only the API knew of the store's doubt.
- **Fix:** `Pool::in_doubt` gives it to the protocol, which puts it in the caveat. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `peer_with_an_unread_file_vouches`, and `protocol: a_node_does_not_vouch_for_what_its_pool_cannot_read`.
- **Cost:** Peers that have no other whole outbound peer refuse those stamps too.
