# W276: One `submit` left two transactions of one payment

- **State:** fixed.
- **Found by:** testing of what the project's own pages mention.
- **How it showed:** A node synced the payment and died before its OK got out. The next found the stamp too old. Both envelopes reached all nodes, with status 0 and a warning.
- **Cause:** A node that had failed counted for nothing, even if it had been sent the bytes.
- **Fix:** After a request that got no answer, a payment is never wrapped anew. After `busy` it is only once that node has said `clock`. Otherwise the error says that it is outdated, and the user decides.
- **Test:** The case `submit_wraps_anew_what_a_dead_node_holds`; `a_payment_is_wrapped_anew_only_if_no_node_can_hold_it`.
- **Other options:** To let a later `clock` from the same address clear an unanswered request too is unsafe behind a load balancer.
- **Cost:** Such a payment ends with status 3. The rule for `busy` was unsafe behind a load balancer, and [W323](W323-submit-wraps-anew-what-a-busy-node-holds.md) replaced it.
