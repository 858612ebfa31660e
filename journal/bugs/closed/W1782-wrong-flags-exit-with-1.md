# W1782: a wrong address or `--copies` gave status 1

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** With `--api nonsense`, or more `--copies` than nodes, `submit` exited with 1, which a script takes for a payment that has failed. `digest` exited with 3, which has it try again.
- **Cause:** Those are checked after the command line has been parsed. The parser would repeat an address in its error, with any password.
- **Fix:** Every command exits with 2 for an `--api` or `--sponsor` that is no address, and `submit` for such `--copies`.
- **Test:** `the_exit_status_says_whether_to_try_again`.
