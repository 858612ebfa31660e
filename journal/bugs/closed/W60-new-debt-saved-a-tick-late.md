# W60: a node that had been short of time saved a new debt a tick late

- **State:** fixed. The work on [T37](../open/T37-long-heal-collapses.md) had caused it, and no release had it.
- **How it showed:** In a story, a node that had been short of processor time in a heal met a payment's only holder, and was restarted within 0.1 s of its echo. The holder stayed away, and 8 s later the node denied the payment.
- **Cause:** To save time, such a node left new debtors to the next tick. A stop saves only what the pool has been given, so a clean one would have lost the debt too.
- **Fix:** That was undone. The pool is given a new debt at once.
- **Test:** `a_node_that_was_short_of_time_and_stops_just_after_a_peer_has_shown_more_does_not_deny_that` fails without the fix.
- **Cost:** The processor time that it had saved.
