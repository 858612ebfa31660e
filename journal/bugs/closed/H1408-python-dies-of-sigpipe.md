# H1408: a Python payer died of SIGPIPE where there was no `awk`

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** A program that had given SIGPIPE its default back, as filters do, died at its first payment.
- **Cause:** It wrote to the pipe of a process that had never started. By reading, a write to a node that had gone could do the same.
- **Fix:** That process is reached by a socket, with `MSG_NOSIGNAL`, and no longer needs `awk`. The thread that sends payments blocks the signal.
- **Test:** The case `python_payer_dies_of_sigpipe_without_awk`; `also_without_awk` in `clients/tests/signals.py`.
- **Cost:** 7.5 µs for each payment where the pipe took 3.4 to 4.5. With the other changes to the package, 20,000 payments took 164 to 183 µs each, against 142 to 154 in 0.3.0, on a very busy machine. TypeScript's took 117 to 144, against 138 to 146.
