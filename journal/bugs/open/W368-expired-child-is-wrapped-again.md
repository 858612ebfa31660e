# W368: a restarted bridge can wrap an expired child of an early payment again

- **Kind:** Wrong answers
- **Summary:** A bridge that restarts can make a second transaction of a child that has expired, if its parent was dated over an hour ahead. Count payments by their legacy ID.
- **State:** open. `16d6c9c3` passed over every payment that old.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A payment was dated over half a `ttl` ahead, so its child crossed without it, and expired. A bridge that started then made a second transaction of the child, which a follower got. It takes a legacy node that keeps a payment for longer than a `ttl`.
- **Cause:** The parent is recent by now. The child inherits its stamp, and so lives again.
- **Failed attempts:** A child whose own time has expired left out any parent that is over half a `ttl` later (`39835a54`). The case passed, as did all tests of the bridge. But a payer whose clock is three hours behind looks just the same, and its payment then never crossed, with no fault at all. That is worse than a double which a ledger counts once.
- **What is left:** To apply that only to what a bridge finds in the legacy pool at its start. It would lose such payments of the time in which all bridges were down.
- **Test:** The case `restarted_bridge_wraps_an_expired_child_of_an_early_payment_again` is expected to fail. `child_of_a_recent_payment_crosses_whatever_its_time` is the other history.
