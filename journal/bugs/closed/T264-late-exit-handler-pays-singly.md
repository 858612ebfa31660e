# T264: a late exit handler paid one payment at a time

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** A child that came before its parent failed, and ten payments at a dead node took ten patiences.
- **Cause.** N114's first fix made each `submit` wait.
- **Fix.** It waits once, when Python drops the arguments of all its exit handlers.
- **Test.** The case `python_exit_handler_pays_one_at_a_time`.
- **Cost.** None.
