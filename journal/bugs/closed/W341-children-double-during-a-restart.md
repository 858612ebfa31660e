# W341: children of an early payment doubled while a bridge restarted

- **State:** fixed.
- **Found by:** testing of the clients' fixes.
- **How it showed:** Their parent was dated over an hour ahead. Of 500 children at ten a second, 6 or 7 became two transactions. Before W331's fix, 96 did.
- **Cause:** One bridge ended their wait and wrapped them without the parent, just as the other wrapped the parent and them. The wait of W331 only shifted that race.
- **Fix:** From `max-clock-error` before such a parent is recent, no bridge wraps a child without it. If no other bridge carries the child after its wait, the bridge wraps the parent first, once that is recent (`bridge/src/early.rs`). So the last envelope without the parent and the first with it are minutes apart.
- **Not built:** That a child names a parent only if their signed times are within half a `ttl`. That changes the bytes which today's bridges and wallets make.
- **Test:** The case `children_that_come_during_a_bridges_restart_are_doubled`. The case of W339 needs children that cross without the parent, so [its set-up has changed](../../changed-tests.md).
- **Cost:** A child that comes in those two minutes waits until their end, and a later one for 15 to 30 s. A bridge keeps up to 64 MiB of early payments, and reads the others again if it needs them. During an upgrade, an old bridge wraps such a child without its parent. That doubles it if the two are cut apart, or the other is the unreleased `5d1a3c28`, which waits as long.
