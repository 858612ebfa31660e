# W186: a node denies what it lacks of the last 3 s before expiry

- **State:** fixed.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it shows:** In a story. A node joins with an empty folder 2 s before a payment expires. It does not fetch that, and denies it.
- **Cause:** No two nodes expire at quite the same moment, so they leave those stamps out of their comparisons.
- **Fix:** A node now [asks its peers](../../decisions/asking-before-a-denial.md) about any ID that has not expired by its own clock, and compares with them before a digest. To refuse those stamps after each catch-up would have refused every digest of the whole pool as long.
- **Test:** `protocol: nor_is_it_in_its_last_seconds` failed before. The one before it is its control.
