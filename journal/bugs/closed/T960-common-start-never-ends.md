# T960: after a common start, a large network never gives a 404 or a digest

- **State:** fixed. 0.3.0 and 0.2.1 have it. No answer was wrong.
- **Found by:** a run of [20,000 real nodes](../../decisions/where-the-time-goes.md). They delivered every payment, and answered none of 70,000 reads. Runs 41 and 46 of 0.2.1 had shown the same, which was put down to their collapse.
- **How it showed:** Among 60 listeners, one restart a second kept all the others from ever catching up. So it did among 48 real ones.
- **Cause:** With no peer to vouch for it, a node waited until no peer said a doubt above 1. Each says one less than the greatest that it hears, and 6 while it has a peer to cover. So all nodes within five hops, which is all nodes, had to be settled at one moment.
- **Failed fix,** `82c50e12`: from 30 s after its return, a node went by the least doubt that each peer had said. That ignored a holder that came late, which is [a wrong answer](W1000-late-holder-in-a-long-catch-up.md).
- **Fix:** The same from 10 s on, but a doubt now says how much of it is for a backlog that has been *shown*. Such a one counts again whenever it comes (`readiness/founding.rs`). [The decision](../../decisions/common-start.md) has the options and the search for wrong answers.
- **Test:** `protocol: a_common_start_ends_though_some_node_is_always_restarting`, those of `common_starts.rs`, and the case `common_start_amid_restarts_never_ends`, whose 32 lasting nodes now all answer after 19 s.
- **Cost:** A new message, which is sent only beside a backlog or by a starved node. Beside a node of an older release, a node waits as it used to.
- **Left:** A node still waits until each of its own peers has once covered theirs, as is promised. So nothing ends if nodes that never run for 3 s are linked to *every* node at all times.
