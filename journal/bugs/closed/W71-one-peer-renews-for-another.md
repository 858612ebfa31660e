# W71: one peer's answers renewed the proof for another that refused

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** As in [W64](W64-refusals-renew-the-lease.md), with a second outbound peer that had no other link.
- **Cause:** There was one lease for all peers, and it took more than half of them to show that the node was behind.
- **Fix:** Each peer has its own record. One of two is no minority. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `one_peer_renews_the_lease_for_another`, and `protocol: a_peer_that_refuses_to_say_what_it_holds_renews_no_proof_and_nor_does_another_for_it`.
- **Cost:** A liar that is one of only two outbound peers can turn 404s into 503s.
