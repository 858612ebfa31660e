# W318: Clients decided by the wording of messages

- **State:** fixed.
- **Found by:** reading of the clients.
- **How it showed:** A `busy` that named a host with "clock" in it was taken for a refuted clock, and the payment was wrapped anew.
- **Cause:** Answers had no member for these causes.
- **Fix:** `busy` has `cause`, and the status has `clock_refuted`. Without them, a `busy` is an ordinary one, and a busy node's time is used only if its peers agree. Whether a node knows `wait_for_parents` shows by asking again without it.
- **Test:** `a_payment_is_wrapped_anew_only_if_no_node_can_hold_it`; `a_member_says_whether_a_clock_is_refuted_and_no_wording_does`.
- **Cost:** At a node of `16d6c9c3` that has not caught up, a stale line of `submit --whole` can end the input with status 3.
