# H2081: after a `KeyboardInterrupt` in `submit`, a Python program could hang at its end

- **State:** fixed.
- **Found by:** a test of the clients and the API.
- **How it showed:** 13 to 15 of 10,000 aimed signals left a thread that never ran, and that the interpreter waited for.
- **Cause:** After each idle spell `submit` starts the thread that holds up the program's end. An exception within `Thread.start` can leave a lock held that the new thread needs.
- **Fix:** Handlers run only on the main thread, so that has a bare thread call `start`, and waits for it on a queue that has no lock in Python.
- **Also changed:** Two leads of the same test. The codec `idna` is imported with the package, since a handler that paid during its first import found none. And a transaction that is submitted again the instant that it has failed no longer gets that old failure. Neither has a test.
- **Test:** The case `python_interrupted_submit_keeps_the_program_running`.
- **Cost:** One more short-lived thread, for the main thread's first payment after 20 ms with none under way. On a loaded machine, such a lone payment took 3.1 to 3.3 ms of processor time, for 2.5 to 2.8, in three runs each. In a backlog, all of these changes to Python were within the noise: 44 to 51 µs for 43 to 60.
