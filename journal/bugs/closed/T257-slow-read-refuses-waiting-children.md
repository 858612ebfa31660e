# T257: one slow read gave `busy` to every waiting child

- **State:** fixed. It was a regression of the fix of [T102](T102-busy-is-late-while-reads-hang.md), and no release had it.
- **Found by:** the attack on the fixes of the API.
- **How it showed:** One read for another client's GET took a second. All 50 children that waited for parents got `busy`, and were admitted 2 s later.
- **Cause:** A submission gave up if a read hung on any thread, though it depends only on the relay's.
- **Fix:** It goes by that thread's reads alone.
- **Test:** The case `one_slow_read_refuses_all_waiting_children`.
- **Cost:** None.
