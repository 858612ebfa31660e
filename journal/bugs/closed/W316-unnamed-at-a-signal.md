# W316: Programs ended without naming what was under way

- **State:** fixed.
- **Found by:** reading of the clients.
- **How it showed:** After SIGTERM, neither `submit` nor `wallet.py` named an ID that might still spread. A script that never looked at its results ended in silence.
- **Cause:** Nothing ran at a signal or an exit.
- **Fix:** Both name the IDs, and then die of the signal. `submit` keeps them in its outbox too. The packages name such failures at the exit.
- **Test:** The case `failures_go_unnamed_at_an_exit_or_a_signal`; `a_signal_ends_submit_only_once_it_has_named_and_kept_what_was_under_way`.
- **Other options:** To exit with 3 would let a shell's loop go on with its next payment after Ctrl-C.
- **Cost:** Up to 3 s, if nobody reads the output. A new dependency, `signal-hook`.
