# N22: one parent that is lost for good holds up payments that have nothing to do with it

- **State:** open.
- **How it showed:** A node had the only copy of a parent and its child, and one bit of the parent was flipped. It then admitted a payment from a peer, and served it by its ID.
  But a new follower had not been given it after 30 s, a child of it got `busy`, and the node was not ready. With the child damaged instead, the follower got it and its child was accepted.
- **Cause:** The [check after damage](parents-after-damage.md) stops at the first parent that is missing, until that is back or has expired, which can take two hours.
  Streams that have crossed the damage go no further than the check, and no child is confirmed before it ends. Only that parent's descendants need to wait.
- **Fix:** None. It needs the set of those descendants, which can be most of the pool. The runbook's way out is to set the pool aside.
- **Test:** The case `lost_parent_holds_up_strangers`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** None has been made.
