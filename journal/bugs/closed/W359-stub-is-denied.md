# W359: beside a peer of `c1710f9c`, an orphan whose body was dropped got 404

- **State:** fixed.
- **Found by:** the oracle, in seed 20310000. It has not been shown on real processes.
- **How it showed:** A node denied a payment that a linked peer held, and had just sent it. Each had 64 parents, so the orphans did not fit.
- **Cause:** Such a peer is asked by a survey, and has said no once its slice is a subset of the node's. Stubs count in that slice, but only an orphan with a body stopped the 404.
- **Fix:** Only what is admitted counts in that slice.
- **Failed attempt:** To let a stub stop the 404 too. The same world then denied another payment a second later, probably once its stub had been dropped as well.
- **Wrong guess:** That the peer still passed for a stranger. And that the payment had been admitted meanwhile, and the judge had missed that.
- **Test:** `an_orphan_whose_body_was_dropped_is_not_denied_beside_an_older_peer`.
- **Cost:** Beside such a peer, a slice in which the node has one of its payments only as an orphan gets 503 in place of 404.
