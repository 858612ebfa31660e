# W341: children of an early payment can double while a bridge restarts

- **State.** Open.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** Their parent was dated over an hour ahead. Of 500 children at ten a second, 6 or 7 became two transactions. Before W331's fix, 96 did.
- **Cause.** One bridge ends their wait and wraps them without the parent, just as the other wraps the parent and them.
- **Fix.** The wait of W331 only shifts that race. Left to try: a child names a parent only if their signed times are within half a `ttl`, which changes the bytes that today's bridges and wallets make.
- **Test.** The case `children_that_come_during_a_bridges_restart_are_doubled` is expected to fail.
