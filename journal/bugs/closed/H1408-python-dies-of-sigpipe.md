# H1408: a Python payer died of SIGPIPE where there was no `awk`

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** A program that had given SIGPIPE its default back, as filters do, died at its first payment.
- **Cause:** It wrote to the pipe of a process that had never started. By reading, a write to a node that had gone could do the same.
- **Fix:** That process is reached by a socket, with `MSG_NOSIGNAL`, and no longer needs `awk`. The thread that sends payments blocks the signal.
- **Test:** The case `python_payer_dies_of_sigpipe_without_awk`; `also_without_awk` in `clients/tests/signals.py`.
