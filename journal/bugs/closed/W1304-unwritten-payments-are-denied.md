# W1304: payments that a full disk never took are denied after a restart

- **State:** fixed.
- **Found by:** following a lead from the test of receipts on a full disk.
- **How it showed:** A node served a peer's payments just as its disk filled. That peer died, and the node was stopped cleanly. Within 35 s of its next start it called them absent.
- **Cause:** The store notices a full disk only at its next write, and keeps what it has admitted until then in memory. Their holder was covered, so it left no gap.
- **Fix:** While the disk refuses them, the record names them, or beyond 16,384 their stamps. It has room on a full disk, and a start drops the names that the pool holds.
- **Test:** The case `unwritten_payments_are_denied_after_a_stop`, and `what_a_full_disk_has_refused_is_listed_until_it_is_written`.
