# W1251: `import` and `verify` overlooked a rollback that the pledge showed

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A stopped node's pool went back to a snapshot. Its import said `Complete`, and the successor denied a payment that the pledge in the same folder named.
- **Cause:** Both commands looked only for `pool-has-vanished`, which only a start makes. For `FOLDER/pool` the import did not even look for that.
- **Fix:** `pledge/stopped.rs` holds each reading of the pool against the pledge, or against the note that 0.2.1 leaves at a stop. The import also objects to what the node knows to be lost to damage, until `forget missing`.
- **Test:** The case `retiring_overlooks_a_rollback_that_the_pledge_shows`. `letters.rs` tries `verify`, both paths and the way out.
