# W91: a bridge whose node only dials wrapped anew what that had yet to fetch

- **State:** fixed. The fix for N29 had caused it.
- **Found by:** testing of the clients.
- **How it showed:** A second bridge was added with a new node. Over 4,200 of 8,000 payments that had crossed long before became two transactions.
- **Cause:** The bridge guessed that a node with no inbound slots is a network of one, and so has caught up.
- **Fix:** It goes by what the node says. And while a node is ready but `partial`, late payments wait for as long as it admits stamps that are too old for any client, up to an eighth of the `ttl`.
  At first any stamp of over 30 s counted. The audit's `bridged` showed that the bridge's own payments then held up a late chain behind a lost parent.
- **Test:** `a_node_that_only_dials_has_not_caught_up_until_it_says_so`, `late_payments_wait_for_a_backlog_but_not_for_wallets_with_wrong_clocks_nor_for_ever`, and the case `bridge_wraps_anew_while_its_node_catches_up`.
- **Cost:** Late payments cross that much later at such a node.
