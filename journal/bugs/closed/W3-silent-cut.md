# W3: a node that was cut off silently stayed ready, and denied, for 10 s

- **State:** fixed.
- **How it showed:** It denied what all others had held for seconds.
- **Cause:** Readiness lapsed only when no link was left.
- **Fix:** The proof is a lease. It ends 2 to 2.7 s after the last question that was answered.
- **Test:** `a_node_that_is_cut_off_soon_stops_denying_and_goes_on_accepting`.
- **Cost:** A ping about once a second, from a node whose probes do not renew the lease. See also [W1](W1-denials-while-behind.md).
