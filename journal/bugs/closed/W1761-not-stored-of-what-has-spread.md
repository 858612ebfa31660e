# W1761: `not_stored` was said of a payment that its batch had stored

- **State:** fixed.
- **Found by:** a test of the API, which checked a record of clients' requests while reads failed.
- **How it showed:** A batch stayed open for an orphan. Its other members were admitted, spread and sealed, and then reads failed. They got `busy` with the cause `not_stored`, while a peer served them.
- **Cause:** Before it answers, the driver looks up each member that is held, and turns a failure into a verdict of `busy`. The API gave every such verdict that cause. The same went for a member that the pledge had no room for.
- **Fix:** The judgement names those members, and their `busy` has no cause. A true repeat that cannot be pledged keeps it, since this request has not stored that.
- **Test:** The case `not_stored_is_said_of_what_has_spread_once_reads_fail`. No test has the pledge without room.
