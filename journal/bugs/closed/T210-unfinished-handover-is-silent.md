# T210: an unfinished handover gave no warning

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Two of three peers lacked 135 payments, and the log had only a line of information.
- **Cause.** It warned only if no peer at all had everything.
- **Fix.** It warns if any has not.
- **Test.** The case `unfinished_handover_gives_no_warning`.
- **Cost.** None.
