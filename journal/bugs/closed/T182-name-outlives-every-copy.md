# T182: a name outlives every copy of its payment

- **State.** Fixed, unless the node is restarted within half a minute of that peer's return, or before it. That is left in [T33](T33-unproven-for-a-lifetime.md).
- **How it showed.** World 2200197 of the search on real nodes failed in eight runs of eight: one node refused digests until expiry.
- **Cause.** Its only peer had named 4 to 63 payments to it. That peer and their origin then both came back with old disks, so no copy was left. A debt ends when its peer is back, but a name never did.
- **Wrong guess.** That five payments were never delivered, since the last listings differed by as many. Those had been accepted in the last 0.8 s, and were on their way.
- **Fix.** A name is written off once the same peer, by its key or its place, has been back and caught up for 30 s with nothing owed (`readiness/namers.rs`). It then stops no digest. Its ID still gets no 404.
- **Test.** `one_whose_peer_has_caught_up_without_it_stops_no_digest_for_long_though_it_is_never_denied`, with the control `but_it_does_if_that_peer_is_back_with_it_and_leaves_again`.
