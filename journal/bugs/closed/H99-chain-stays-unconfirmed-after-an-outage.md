# H99: After one outage, the packages never confirmed a chain again

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** 299 of 299 later payments were held by both nodes, and ended as `Unconfirmed`.
- **Cause:** A child waited for its parent's `Submission` to succeed, which had failed for good.
- **Fix:** The outbox marks by ID what has no receipt. Once a child has its own, the submitter asks again for those of its ancestors.
- **Test:** The case `chain_stays_unconfirmed_after_an_outage`; the row `and_ends_at_a_limit` of `clients/tests/faults.py`.
- **Cost:** An ancestor that has left the outbox's 64 MiB is no longer waited for.
