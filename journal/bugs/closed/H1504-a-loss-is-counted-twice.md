# H1504: a loss is counted twice, and digests stop until expiry

- **State:** fixed.
- **Found by:** a test of the core, first in a record under load.
- **How it showed:** A node lost a sealed segment, and was killed during the next start. Or it was killed within 5 s of getting that back, and lost a second one. All came back, and yet neither it nor its peer gave a digest. The status blamed "a peer that is slow".
- **Cause:** Only a count could end the doubt, and both histories left that too high. The protocol counts the node's own doubt among its unproven stamps, and the status put down to a slow peer whatever of those had no other reason.
- **Fix:** A count may still be too high for some seconds. But a slice's digest, or a replica, now ends the count together with the doubt. The status names the node's own loss as that. See [the decision](../../decisions/losses-without-ids.md).
- **Test:** The cases `second_lost_segment_is_counted_twice` and `start_that_is_killed_counts_a_loss_twice`, and `a_settled_loss_leaves_no_count_to_wait_for`. `doubt_about_a_loss_without_ids_has_a_way_out` checks the status.
