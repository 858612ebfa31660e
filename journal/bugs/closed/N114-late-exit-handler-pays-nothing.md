# N114: an early-registered exit handler's payments were never sent

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** The program exited with 0, and the node held 0 of 10.
- **Cause.** It ran after the package's own handler, and nobody waited again.
- **Fix.** It waits again once all handlers have run. At first each such `submit` waited, which was T264.
- **Test.** The case `python_exit_handler_pays_nothing`.
- **Cost.** None.
