# W1865: a stop beside a slow peer makes false letters

- **State:** fixed. No release had it.
- **Found by:** a test of the changes to the pledge and to syncs.
- **How it showed:** A gateway stopped cleanly beside a peer whose syncs took 300 ms, and stayed down for a `ttl`. It filed its last 2 to 4 s as dead letters, though the peer held them all.
- **Cause:** A stop waited 1 s for the answer to its last question. Such a peer may need two syncs and a rest.
- **Fix:** While a question is open and anything is pledged, it waits up to 3 s, within the handover's 4.
- **Test:** The case `stop_beside_a_slow_peer_makes_letters`, and `a_stop_asks_about_a_late_receipt_too_and_waits_a_while_for_the_pledge_to_empty`.
- **Cost:** A stop beside a peer that cannot sync takes up to 2 s longer.
