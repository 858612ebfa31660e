# H1473: a refused repeat stopped a relay's expiry

- **State:** fixed. It came with [the pledge of repeats](../../decisions/letting-go.md), and was in no release.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **How it showed:** The disk was full for 2 s, and the first sync to fail was a repeat's. The pool then deleted nothing, and a kill with a `ttl` of downtime made letters of all 3,000 payments that it had relayed since.
- **Cause:** The repeat waited to be entered by the node's next OK, and held up deletion and the pledge's end meanwhile. A relay may never give one.
- **Fix:** The upkeep enters a repeat that nobody waits for, as it does a new payment.
- **Test:** The case `refused_repeat_stops_a_relays_expiry`.
