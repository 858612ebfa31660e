# W1218: over 32,768 lost submissions were denied once the mark was removed

- **State:** fixed.
- **Found by:** reading, in a test of the operator's tools.
- **How it showed:** A pool vanished with more than the pledge lists. The runbook has the operator remove `pool-has-vanished`, after which only the lost IDs are refused. It had none, so all were denied.
- **Cause:** Removing the mark ended every doubt that was a range.
- **Fix:** The range of what was not listed stays in doubt until it is back, expires, or `forget missing`. If an import has brought anything with those stamps, removing the mark ends it as before, since no sum can prove a range that has peers' payments in it.
- **Test:** `the_stamps_of_more_than_it_can_list_stay_in_doubt_without_the_mark_until_an_import_or_forget`.
- **Cost:** Other IDs with those stamps get 503 meanwhile, and there is no whole digest.
