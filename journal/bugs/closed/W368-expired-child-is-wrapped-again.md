# W368: a restarted bridge can wrap an expired child of an early payment again

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A payment was dated over half a `ttl` ahead, so its child crossed without it, and expired. A bridge that started then made a second transaction of the child, which a follower got. It takes a legacy node that keeps a payment for longer than a `ttl`.
- **Cause:** The parent is recent by now. The child inherits its stamp, and so lives again.
- **Failed attempts:** A child whose own time has expired left out any parent that is over half a `ttl` later (`39835a54`). The case passed, as did all tests of the bridge. But a payer whose clock is three hours behind looks just the same, and its payment then never crossed, with no fault at all. That is worse than a double which a ledger counts once.
- **Fix:** The legacy node tells for how long it has held a payment that is dated before one of its parents. If such a payment was alive when it came, the bridge leaves out the parents that were too early then, as the first bridge did. A legacy node that keeps nothing beyond a `ttl` need not tell.
  A trial's patch told the age of every payment after 10 s, which any other reader of the stand-in would have had to learn.
- **Test:** The case `restarted_bridge_wraps_an_expired_child_of_an_early_payment_again`. `child_of_a_recent_payment_crosses_whatever_its_time` is the other history.
