# W1961: a node is ready before the last of a backlog of large payments

- **State:** fixed. Nothing was denied.
- **Found by:** the oracle, with seed 8800420.
- **How it showed:** Two nodes each accepted hundreds of 4 kB payments with one stamp. One became full, and sent its own at 100 kB/s. The other was unready for 16 s, and then ready without the last 61.
- **Cause:** It held payments of that slice which the full peer lacked. So it reached the peer's count early, and each later sample was met by the next arrival. The rule for a backlog that no count shows, *pouring*, took 83 payments a second, and 25 came.
- **Wrong guess:** That the flood had brought them all, so that no count was ever overdue. A rule for a peer's queue of submissions changed nothing, and was removed.
- **Fix:** That of [W1960](W1960-diallers-large-backlog-is-denied.md). It takes ten large payments in a row to be pouring, so one that is late makes no node unready.
- **Test:** `protocol: the_tail_of_a_backlog_of_large_payments_hides_among_the_nodes_own`.
