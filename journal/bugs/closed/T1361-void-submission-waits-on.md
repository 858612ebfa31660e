# T1361: a submission that became void waited out its 8 or 10 s

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** A child that waited for a parent, or a payment that waited for a receipt, got `void` only once that wait was over. A `GET`'s wait ends at once.
- **Cause:** A void woke the children of void parents, and not children that were void themselves. The wait for receipts knew nothing of voids.
- **Fix:** Both end. The first does at once, and the second at the next search for late receipts, which is within half a second.
- **Test:** `a_submission_that_waits_for_a_parent_or_a_receipt_ends_once_it_is_void`.
