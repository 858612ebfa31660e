# W1253: `verify` called damaged dead letters sound

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** One bit of a stopped node's only letter was flipped. `dead-letters` exited with 3, and `verify` said `Sound`.
- **Cause:** It did not read those files.
- **Fix:** It reads each, and so does `import`.
- **Test:** The case `verify_overlooks_damaged_dead_letters`.
