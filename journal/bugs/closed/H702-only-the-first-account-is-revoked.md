# H702: at a full node, `revoke` made only one of a sponsor's accounts void

- **State:** fixed.
- **How it showed:** A sponsor with two accounts filled the pool. One became void, however often the command was run. A renewed grant is a second account too.
- **Cause:** A full node puts a revocation in force and answers `busy`. The command stopped at the first that got no OK.
- **Fix:** It submits all at once, and reports each.
- **Test:** The case `full_node_gets_only_the_first_revocation`.
