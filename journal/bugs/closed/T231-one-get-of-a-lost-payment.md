# T231: one GET of a lost payment stopped other nodes' digests

- **State:** fixed. It came with the fix of [W305](W305-forwarded-proof-is-forgotten.md), and was in no release.
- **Found by:** Testing of the fixes of denials.
- **How it showed:** A dialler came back with an empty pool, its listener wrote the names off, and all six nodes gave digests. After one GET of a lost payment, two nodes still refused them 40 s later.
- **Cause:** A forwarder passed on "held" and "known" alike, so the asker took a name that was written off for a holder's proof. And a name that had lapsed was still told to peers before their digests, if an inbound peer had given it.
- **Fix:** A forwarded proof keeps its kind. No name that has lapsed is told.
- **Test:** `a_name_that_nobody_holds_stops_no_digest_wherever_it_is_asked_for`, which fails without either half; on real nodes, `one_get_of_a_lost_payment_ends_digests_again`.
- **Cost:** A forwarder of `16d6c9c3` passes everything on as "known", so a proof through it stops that ID's 404 but no digest. An asker of that release may try one fetch at the forwarder in vain.
- **Rejected:** Keeping a mere "known" for the forwarder's last reply. It would be lost if that came late.
