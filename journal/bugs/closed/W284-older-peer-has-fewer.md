# W284: the fresh payments of a peer of `c1710f9c` were denied while it caught up

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** 108 of 240 payments that it had just accepted got 404, for about 1.5 s after each restart.
- **Cause:** A slice was cleared if the peer was behind and merely had fewer there.
- **Fix:** Only a proven subset clears a slice (`denial/surveys.rs`).
- **Test:** `nor_has_an_older_peer_that_is_behind_and_has_fewer`; on real nodes, `older_peer_that_catches_up_is_denied`.
- **Cost:** 503s for the slices that such a peer has only in part.
- **Failed attempts:** None.
