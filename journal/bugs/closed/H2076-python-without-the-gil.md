# H2076: free-threaded Python lost its callbacks

- **State:** fixed. No release has had it.
- **Found by:** a test of the clients and the API.
- **How it showed:** On 3.14t the thread for callbacks died of "deque mutated during iteration". `asyncio.wrap_future` and the program's end then hung.
- **Cause:** When the sender stopped taking a lock for each payment, two steps came to rest on the interpreter's: making a list of a deque, and `+=` on the bytes under way.
- **Fix:** The callbacks are in a list, whose copy is atomic in either build. Only the sender counts the bytes that it has taken. Those that are arriving have a count of their own, which the sender sets back, so an error in it does not last.
- **Not chosen:** A lock. A signal's handler may wait for payments while its thread holds that (H125).
- **Test:** The case `python_without_the_gil_loses_its_callbacks`. It needs `python3.14t`, so CI does not run it.
