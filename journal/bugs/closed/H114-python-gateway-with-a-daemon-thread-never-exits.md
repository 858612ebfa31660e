# H114: A Python program whose daemon thread paid steadily never ended

- **State:** fixed. The fix of [N92](N92-python-script-ends-with-payments-unsent.md) caused it.
- **Found by:** testing of the clients' fixes.
- **How it showed:** 20 s after `sys.exit` it still ran, and had made 8,904 more payments.
- **Cause:** The interpreter waited for the sender, which the daemon thread kept supplied.
- **Fix:** Once only daemon threads are left, the wait is for what is pending then. The program's own `atexit` handlers follow. The package's then refuses daemon threads with `RuntimeError`, and waits for the rest.
- **Test:** The case `python_gateway_with_a_daemon_thread_never_exits`.
- **Other options,** judged by reading: To refuse daemon threads once the main one has ended would break a server that runs on another. To block them would hang a callback that needs a lock of theirs.
- **Cost:** The end can take two rounds of results. Callbacks that always submit another payment still keep a program running.
