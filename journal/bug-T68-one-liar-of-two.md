# T68: one peer that lies or refuses can stop a node's 404s for as long as it stays

- **State:** open. It came with [one record for each peer](one-record-for-each-peer.md). No answer is wrong, and the node stays ready.
- **Found by:** the review of that change.
- **How it shows:** In stories. One of only two outbound peers refuses every probe. Or one of any number shows payments while the node has no room, or delivers one old payment, and withholds the rest.
  The node then answers `not_ready` in place of 404s and digests. Expiry used to end the first, and 30 s the others.
- **Cause:** Such a peer looks just like an honest holder whose uplink or disk is in trouble, and what that holds was denied ([W71](bug-W71-one-peer-renews-for-another.md), [W79](bug-W79-stalled-holder.md)).
- **Fix:** None was tried. A node could dial another in its place, though what it had shown would stay owed. A ban ends the refusals, and a third outbound peer outvotes them.
- **Test:** `protocol: one_of_two_that_refuses_for_good_should_not_stop_404s_for_good` is expected to fail. It checks first that the node is ready meanwhile, and whole 45 s after that peer has gone.
- **Cost:** None.
