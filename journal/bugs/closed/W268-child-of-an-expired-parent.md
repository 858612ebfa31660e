# W268: a late bridge doubled the child of a parent that had just expired

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Tidewire was partitioned, and one bridge came to a child only after the parent had expired. After the heal every node held two transactions for the child.
- **Cause:** The rule names any parent that is at most a `ttl` older than its child, but a bridge forgot an envelope when it expired.
- **Fix:** A bridge remembers an expired envelope for another lifetime, and works out those of the expired payments that the legacy node hands over. If it can do neither, [W300](../open/W300-child-of-a-forgotten-parent.md) remains. See [the decision](../../decisions/bridging-old-payments.md).
- **Test:** `a_late_child_names_a_parent_that_the_bridge_has_seen_expire`, and the case `late_bridge_doubles_a_child_of_an_expired_parent`.
- **Cost:** By the sizes of the entries, about 130 B more for each payment, which is 7 GB at the peak. Such a child waits 15 s, or a bridge that knows the parent would race one that has just started and does not.
