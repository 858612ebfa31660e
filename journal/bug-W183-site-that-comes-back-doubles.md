# W183: a site whose node started just before its lines were back doubled its payments

- **State:** fixed. It was left of [W169](bug-W169-bridge-at-a-cut-off-site.md).
- **Found by:** the attack on that fix.
- **How it showed:** 200 of 200 became two transactions, when the legacy link was back 2 s before the other.
- **Cause:** For its first 8 s, a node that had not caught up was taken to be merely starting.
- **Fix:** That allowance is gone. Late payments get their 15 s from when the node started or was last seen to be behind. One that the legacy node hands over itself no longer holds up its children.
- **Test:** The case `site_that_comes_back_doubles`; `bridge: a_node_that_is_behind_after_a_restart_may_be_holding_up_payments_of_its_last_run`.
- **Cost:** Just after its node has restarted, a bridge may hold the child of an old payment for up to 15 s.
