# W1785: `get` used up its own `open-reads`, and then denied held payments

- **State:** fixed. No release has had it. It came with [asking ahead](../../decisions/speed-of-the-clients.md).
- **Found by:** a test of that change.
- **How it showed:** With one read left to its customer, `get` gave under 100 of 1,500 payments in 15 s. With a second node beyond a partition, it said "not held" of payments that the first would have served.
- **Cause:** Requests for later IDs were under way while it asked for the one whose turn it was. That got 429, and rested or took the next node's 404.
- **Wrong guess:** That an early request is harmless if only its success counts. It was tried under a limit on the rate, and not on what is open at once.
- **Fix:** It asks for a group, and waits for all of that. What is lacking is then asked for alone. If that finds it, later groups are at most half as large.
  As in 0.3.0, one node's 404 still stood if another had said 429 for other reasons. That was [W2071](W2071-gets-side-by-side-deny.md).
- **Test:** The cases `get_denies_what_its_first_node_holds` and `get_trips_over_its_own_open_reads`.
- **Cost:** Groups do not grow again in that run, also if the cause was a node's restart.
