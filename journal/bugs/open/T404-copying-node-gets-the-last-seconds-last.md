# T404: a node that copies a large pool holds the last half minute only at the end

- **Kind:** Late payments
- **Summary:** A node that joins empty holds 98% of the half minute before its start within seconds, but the rest only when its copy ends: after 20 s for 5 million payments. 0.2.1 took 1.4 s for all. *No fault needed.*
- **State:** open, and fixed in part. It came with [the replay](../../decisions/replay.md).
- **How it showed:** In `tidewire-lab scale FOLDER copy`, on four busy cores. The digests were right.
- **Cause:** The lane for the last half minute [was given up at once](../../decisions/replay-timeline.md#a-copy), for the orphans that any range of stamps begins with.
- **Fix, in part:** That lane ends only if most of it is orphans, and also takes the late stamps that lie among the recent ones in the log. In a real copy of 3 million it had admitted 205,000 after 1.3 s, and 4,400 were orphans.
- **What is left:** Those orphans descend from what lies before the lane's start. Pulls seek their parents slice by slice, and all but stop beside the main lane. So the benchmark, which waits for the last one, shows no gain: 22.6 s for 21.2, with 5 million.
- **Test:** `a_node_that_copies_a_pool_gets_the_last_half_minute_first_though_some_of_that_has_older_parents` shows the first part. Only `tidewire-lab scale FOLDER copy` shows the rest.
