# W1272: a start that was refused for its settings used up the signs of damage

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A node with a damaged last record was started with another `ttl`, and refused. With the setting put back, `verify` said `Sound`, and no alert fired. Beyond 32,768 unconfirmed payments, damaged only copies got 404.
- **Cause:** The store was opened, which cuts damage away and tells only that run, before the settings were checked.
- **Fix:** The label is read from outside first, and a pool that holds anything is refused unopened.
- **Test:** The cases `refused_start_swallows_the_damage` and `refused_start_makes_damaged_only_copies_absent`.
- **Not fixed:** A pool without a label, as of 0.1.0, is still opened before it is refused.
