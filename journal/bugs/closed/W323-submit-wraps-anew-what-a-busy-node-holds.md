# W323: Behind a load balancer, one `submit` left two transactions of one payment

- **State:** fixed. It was left of [W276](W276-submit-wraps-anew-what-a-dead-node-holds.md).
- **Found by:** reading of the clients.
- **How it showed:** A node that was cut off stored the payment, and said `busy` since its sync was late. Once the stamp was too old, another node at that address said `clock`. Both envelopes reached all three nodes, with status 0 and a warning.
- **Cause:** The client took one address for one node, so that `clock` cleared the doubt that `busy` had left. And `busy` did not say whether the node had stored anything.
- **Fix:** No later answer clears a doubt. A `busy` leaves one unless it has `limit` or a known `cause`. A node gives the cause `not_stored` for what it turns away.
- **Test:** The case `submit_wraps_anew_what_a_busy_node_holds`; `a_later_clock_from_the_same_address_does_not_show_that_a_busy_node_has_stored_nothing`; `busy_says_not_stored_of_what_is_turned_away_and_never_of_what_only_lacks_its_sync`.
- **Wrong guesses:** That the second node's asking its peers was enough: a node that is cut off is no peer. That the verdict `Busy` always meant "turned away": the driver also gave it for what it held and could not sync, which is now `Synced::NotTried`.
- **Other options,** judged by reading: Never to wrap anew after `busy` needs no new cause, but fails each payment that waits at a full node for longer than its stamp lasts. To name the node in each answer would still leave a doubt whenever the balancer moves on.
- **Cost:** A payment whose stamp grows too old after a `busy` with no cause ends with status 3, even at a single node. That is after a late sync or a stall, and after any `busy` of an earlier release but a limit's.
