# T1867: a node is partial now and then beside a peer that never pulls

- **Kind:** `not_ready` without need
- **Summary:** Beside a slow peer that differs for good, a node that holds everything is `partial` for about a tenth of the time.
- **State:** open, and no fix has been tried.
- **Found by:** a story that had looked at one instant. `d505188a` was partial for 16 of 200 s too, but not at that one.
- **Cause:** Now and then an answer of that peer's is slow, which leaves the stamps in which the two differ unproven for seconds.
- **Test:** The story `and_it_should_stay_whole_once_it_has_all` is expected to fail.
