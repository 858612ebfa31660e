# W345: while a dialler with a backlog is paused, its listener's peers give digests without that

- **State:** open.
- **Found by:** Testing of the fixes of denials.
- **How it shows:** From about 5 to 10 s into the pause. The listener itself refuses, and no peer of the node that answers holds those payments.
- **Cause,** by reading: a dialler's stamps stop being unproven once it has stopped supplying, until its link ends and leaves a debt. Questions about ranges are not forwarded.
- **Attempts:** None yet. Left to try: count the differences of any silent peer that is no stranger (`unproven_by`).
- **Test:** The case `digest_omits_the_backlog_of_a_paused_dialler` is expected to fail.
