# W303: a digest left out a dialler's payment in a crowded stamp

- **State:** fixed.
- **Found by:** Testing against a record of clients' requests.
- **How it showed:** With 400,000 payments under one stamp, a whole digest counted 420,000 of 420,001 just after the dialler was back; 3 of 3 runs.
- **Cause:** Such a slice is too large to ask for names. The leg stayed open, and was passed over since the peer was inbound.
- **Fix:** An open leg refuses, by [the one rule](../../decisions/every-peers-no.md). A dialler that is back is a stranger, so one that has shown a difference has to finish too.
- **Test:** `and_for_a_stranger_that_has_shown_a_difference_though_it_has_fewer`; on real nodes, `digest_omits_a_diallers_payment_in_a_crowded_stamp`.
- **Cost:** 503 until reconciliation has evened out that slice.
- **Failed attempts:** None.
