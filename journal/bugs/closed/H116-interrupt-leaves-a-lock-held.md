# H116: one Ctrl-C inside `submit` could hang a Python program

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** Among 150 programs that got one SIGINT each, some sent nothing more and never ended.
- **Cause.** `with` on a `Condition` runs Python code after it has taken the lock. An exception there leaves it held.
- **Fix.** The submitter enters the lock itself, which is atomic, and wakes its sender before it adds a payment.
- **Test.** The case `interrupt_inside_submit_hangs_pythons_exit`.
- **Cost.** None.
