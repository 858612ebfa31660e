# W183: a site whose node started just before its lines were back doubled its payments

- **State:** fixed. It was left of [W169](W169-bridge-at-a-cut-off-site.md).
- **Found by:** the attack on that fix.
- **How it showed:** 200 of 200 became two transactions, when the legacy link was back 2 s before the other.
- **Cause:** For its first 8 s, a node that had not caught up was taken to be merely starting.
- **Fix:** That allowance is gone. Late payments get their 15 s from when the node started or was last seen to be behind. One that the legacy node hands over itself no longer holds up its children.
  That left a site of two nodes, which vouch for each other. So they also get it from when a legacy link is back, after a try that heard nothing.
- **Test:** The cases `site_that_comes_back_doubles` and `cut_off_site_of_two_nodes_doubles`; `bridge: a_node_that_is_behind_after_a_restart_may_be_holding_up_payments_of_its_last_run` and `a_late_payment_gets_time_to_spread_once_a_legacy_link_that_was_cut_is_back`.
- **Cost:** Just after its node has restarted, or its legacy link is back, a bridge may hold the child of an old payment for up to 15 s.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
