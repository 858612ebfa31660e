# H124: `close()` in a signal handler left a payment unsent

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** In 3 of 8 runs the interrupted `submit` never got a result, and the program hung.
- **Cause.** The handler let both threads end, just before the payment was added.
- **Fix.** They are started after that too.
- **Test.** The case `python_close_in_a_signal_handler_hangs_the_exit`.
- **Cost.** None.
