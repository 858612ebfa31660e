# W183: a site whose node starts just before its lines are back doubles its payments

- **State:** open. It is left of [W169](bug-W169-bridge-at-a-cut-off-site.md).
- **Found by:** the attack on that fix.
- **How it showed:** 200 of 200 became two transactions, when the legacy link was back 2 s before the other.
- **Cause:** For its first 8 s, a node that has not caught up is taken to be merely starting.
- **Tried:** Nothing yet. Without that allowance, every restart would hold up the children of old payments for 15 s.
- **Test:** The case `site_that_comes_back_doubles` is expected to fail.
