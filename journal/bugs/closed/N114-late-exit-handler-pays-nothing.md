# N114: an early-registered exit handler's payments were never sent

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** The program exited with 0, and the node held 0 of 10.
- **Cause.** It ran after the package's own handler, and nobody waited again.
- **Fix.** From then on `submit` itself waits for the result.
- **Test.** The case `python_exit_handler_pays_nothing`.
- **Cost.** Such a handler's payments go one at a time.
