# N130: `watch --from now` skipped payments after its node's clock was set back

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** The clock went back 30 s before the first payment came, and 27 of the next 33 were never printed. W325's fix caused it.
- **Cause.** The client left out all that was dated before its start, also what was admitted later.
- **Fix.** A node breaks off a stream from `now-MS` when its clock is set back. The client resumes by its cursor, and leaves out nothing more.
- **Test.** The case `watch_from_now_skips_after_a_clock_is_set_back`.
- **Cost.** One reconnection of each such stream.
- **Considered.** Leaving out only in the first 100 ms. That narrows the window, and does not close it.
