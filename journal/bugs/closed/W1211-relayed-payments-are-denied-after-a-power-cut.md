# W1211: payments that every node had served were denied after a loss of power

- **State:** fixed.
- **Found by:** a test of the core.
- **How it showed:** Three nodes lost power ten seconds after all had served 20 payments. The two that came back first gave 404, a digest of 0, and `clock` to a resend.
- **Cause:** What peers send was synced only at 16 MiB, or at a segment's end.
- **Fix:** The writer syncs it at each tick of 250 ms, and at once when a client reads it or looks it up. So what `GET` has served is lost only within one sync, which the promises except. What only the feed has given is lost within 250 ms and one sync, as it is by a kill. Where a sync takes over 50 ms, both take up to five syncs. See [the decision](../../decisions/letting-go.md).
- **Test:** The case `relayed_payments_are_denied_after_a_power_cut`, and `what_nobody_waits_for_outlasts_a_loss_of_power_within_a_tick_and_at_once_if_it_is_served`.
- **Cost:** Four syncs a second at a node that relays, and up to 100 while clients read what has just come.
