# T257: one slow read gave `busy` to every waiting child

- **State:** fixed. It was a regression of the fix of [T102](T102-busy-is-late-while-reads-hang.md), and no release had it.
- **Found by:** the attack on the fixes of the API.
- **How it showed:** One read for another client's GET took a second. All 50 children that waited for parents got `busy`, and were admitted 2 s later. A pause of the node for a second did the same, if a read was under way.
- **Cause:** A submission gave up if a read hung on any thread, though it depends only on the relay's.
- **Fix:** It goes by that thread's reads alone. And a read counts as hung only if it is still there at a second look, 80 ms later.
- **Test:** The cases `one_slow_read_refuses_all_waiting_children` and `pause_passes_for_a_hung_disk`.
- **Cost:** None.
