# N92: A Python script ended with its payments unsent

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Status 0 and no output, with most of 5,000 payments missing.
- **Cause:** The sender was a daemon thread.
- **Fix:** The threads are no daemons, and run only while there is work. Failures after the main thread's end are logged.
- **Test:** The case `python_script_ends_with_payments_unsent`.
- **Other options:** `atexit` does not run in a `multiprocessing` worker. At first the threads ended at once, and each payment of a sequence took 4.5 ms in place of 1. They now wait 0.1 s.
- **Cost:** A program's end can take the patience.
