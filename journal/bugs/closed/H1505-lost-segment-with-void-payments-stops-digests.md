# H1505: a lost segment with void payments stops digests until expiry

- **State:** fixed.
- **Found by:** a test of the core.
- **How it showed:** One of three nodes lost a sealed segment, half of whose payments were void. It got all the sound ones back, and the pools agreed. None of the three gave a digest.
- **Cause:** The store waited for as many as it had lost, and no peer sends a void payment. Without IDs it could not strike those off.
- **Fix:** Covering a replica ends the counts. Comparisons leave void payments out. See [the decision](../../decisions/losses-without-ids.md).
- **Test:** The case `lost_segment_with_void_payments_stops_digests`, and `a_settled_loss_leaves_no_count_to_wait_for`.
