# T90: a node gives no 404 while all its outbound peers copy its pool

- **State:** fixed for 404s. No answer was wrong. Digests are still refused until the copying ends.
- **Found by:** the second reading of changed tests. It came with [one record for each peer](../../decisions/one-record-for-each-peer.md).
- **How it showed:** In a story. Both peers of a whole node are wiped, and fetch its pool over a thin line. Until they have it, the holder answers `not_ready` in place of 404s and digests. In `9969ad98` it went on denying.
- **Cause:** Peers that are catching up vouch for nothing, and do not say from whom they fetch. The holder hears the same from peers that are waiting for a third node's payments, which it lacks too.
- **Tried:** Letting the question decide. The story passed, but [a ring gave wrong 404s](../../decisions/every-difference.md#leaving-linked-peers-to-the-question), so that was undone.
- **Fix:** The question decides again, and [the asker nearest to the client gets the whole reply](../../decisions/one-cover.md#questions).
- **Test:** `protocol: a_holder_goes_on_denying_while_all_its_peers_copy_its_pool`.
