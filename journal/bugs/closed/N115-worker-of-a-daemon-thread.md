# N115: a worker that a daemon thread had forked exited with payments unsent

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** With `Pool(maxtasksperchild=1)`, the node held 27,005 of 30,000. The fix of H114 had opened N92 again for these.
- **Cause.** The main thread of such a process calls itself a daemon, so the package took the program for ended.
- **Fix.** The main thread never counts as one.
- **Test.** The case `python_worker_forked_by_a_daemon_thread_drops_payments`.
- **Cost.** None.
