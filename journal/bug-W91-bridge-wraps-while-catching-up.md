# W91: a bridge whose node only dials wrapped anew what that had yet to fetch

- **State:** fixed. The fix for N29 had caused it.
- **Found by:** testing of the clients.
- **How it showed:** A second bridge was added with a new node. Over 4,200 of 8,000 payments that had crossed long before became two transactions.
- **Cause:** The bridge guessed that a node with no inbound slots is a network of one, and so has caught up.
- **Fix:** It goes by what the node says. And while a node is ready but `partial`, late payments wait for 15 s, or for up to an eighth of the `ttl` while old stamps keep coming.
- **Test:** `a_node_that_only_dials_has_not_caught_up_until_it_says_so`, `a_late_payment_waits_while_the_node_is_ready_but_partial`, and the case `bridge_wraps_anew_while_its_node_catches_up`.
- **Cost:** Late payments cross that much later at such a node.
