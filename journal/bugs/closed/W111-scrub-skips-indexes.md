# W111: nothing found a damaged index, so `verify` went on saying "Damaged"

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** One bit of an index was flipped. After the runbook's cure and more than half a `ttl`, the node had found nothing, and `verify` still exited with 3.
- **Cause:** The scrub left indexes alone, and a listing reads only records.
- **Fix:** The scrub checks each segment's index after its last record. The runbook and `verify` no longer say that a listing mends one.
- **Test:** The case `runbook_never_mends_a_damaged_index`; the store's `the_scrub_mends_an_index_in_which_nobody_looks_anything_up`.
- **Cost:** The scrub reads about a tenth more for each pass, and holds one segment's rows for a moment: 9 MB at most.
