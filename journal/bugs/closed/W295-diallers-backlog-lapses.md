# W295: a listener denied a dialler's backlog 30 s after that had stopped

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** A dialler was stopped when 4,600 of its 15,000 payments had come. Its listener gave 503 for 22 to 26 s, and then 404 for the rest. `c1710f9c` does the same.
- **Cause:** Two timers. Beside an outbound peer that was sure, what a dialler had shown lapsed after 30 s. And every debt of a dialler was dropped 30 s after the node's last return.
- **Fix:** Both are gone. A dialler that is no stranger leaves the same debts as an outbound peer.
- **Test:** `evidence::the_backlog_of_a_dialler_that_has_died_is_not_denied_beside_a_peer_that_is_sure`, and the case `diallers_backlog_is_denied_30_s_after_it_stops`.
- **Failed attempt:** Removing the timers alone left nodes refusing for good in 10 of 24 tumults, where one had. The diallers were alive, and had gone to other listeners. They now call back.
- **Cost:** See [the decision](../../decisions/when-evidence-ends.md).
