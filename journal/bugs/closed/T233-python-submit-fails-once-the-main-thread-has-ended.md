# T233: On Python 3.12, `submit` raised once the main thread had ended

- **State:** fixed. The fix of [N92](N92-python-script-ends-with-payments-unsent.md) caused it.
- **Found by:** testing of the clients' fixes.
- **How it showed:** On 3.12.1, a worker thread and an `atexit` handler made none of 6 payments.
- **Cause:** A submitter started its threads anew after each idle moment, and that version starts none so late.
- **Fix:** Its two threads are daemons that last until it is closed. An `atexit` hook waits for their work.
- **Test:** The case `python_submit_fails_once_the_main_thread_has_ended`.
- **Other options:** The hook alone is not enough, since `multiprocessing` ends its processes without it. So a third thread, which is no daemon, lives while there is work, if it can be started.
- **Cost:** A submitter that is never closed keeps two idle threads. On 3.12.1 it must be made before the main thread ends, as in `16d6c9c3`.
