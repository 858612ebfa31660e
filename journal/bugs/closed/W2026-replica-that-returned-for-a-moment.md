# W2026: a replica that returns for a moment vouches for a backlog

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A node accepted 2,500 payments alone. Its peer came back, got about 130 and died. A second took all. After damage, the first vouched, and the node gave 404.
- **Cause:** A replica stays current while the node is alone, since the pledge answers for that time. But it then also counted as confirmed, with no comparison, and another peer's receipts emptied the pledge.
- **Fix:** When a node that was alone has a peer again, that is confirmed only as far as the log had reached before.
- **Test:** The case `replica_that_returned_for_a_moment_vouches_for_a_backlog`, and `replica_that_never_got_what_was_accepted_alone_vouches`, from a test of the core's promises.
