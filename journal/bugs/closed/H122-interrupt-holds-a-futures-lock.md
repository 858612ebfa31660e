# H122: Ctrl-C inside `add_done_callback` hung a Python program

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** About one signal in 35 did.
- **Cause.** H116 again, in each submission's own condition.
- **Fix.** Both use a condition whose `with` goes straight to its lock (`locks.py`).
- **Test.** The case `ctrl_c_inside_add_done_callback_hangs_pythons_exit`.
- **Cost.** None.
- **Wrong guess.** That a signal would nearly always find a submission's user blocked, and so outside that window.
