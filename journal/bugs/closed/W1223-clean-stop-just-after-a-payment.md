# W1223: a clean stop just after a payment left it in the pledge

- **State:** fixed. No release had it.
- **Found by:** the control of a case about retiring, after the fix of L1202.
- **How it showed:** The handover had ended, and the peer held everything. In 2 runs of 8, and later 1 of 50, one or two payments stayed pledged, and became letters after a `ttl` of downtime.
- **Cause:** By reading: the stop asked its peers once, when the handover ended. A receipt that came later was never asked about, and the handover's own probe was dated a tick early.
- **Fix:** The stop goes on asking until the pledge is empty, for a second at most. A probe counts for all that its own tick has found. None of 50 stops has left anything since.
- **Test:** `a_stop_asks_about_a_late_receipt_too_and_waits_a_while_for_the_pledge_to_empty`. The case `clean_stop_just_after_a_receipt_makes_letters` tells the story, but seldom meets the race.
