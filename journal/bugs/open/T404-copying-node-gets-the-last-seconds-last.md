# T404: a node that copies a large pool holds the last half minute only at the end

- **Kind:** Late payments
- **Summary:** A node that joins empty holds all of the half minute before its start only when its copy ends: after 19 s for 5 million payments, and 117 s for 31 million. 0.2.1 took 1.4 s. *No fault needed.*
- **State:** open. It came with [the replay](../../decisions/replay.md).
- **How it showed:** In `tidewire-lab scale FOLDER copy`, on four busy cores. The digests were right.
- **Cause:** The lane for the last half minute [was given up at once](../../decisions/replay-timeline.md#a-copy), for the orphans that any range of stamps begins with. `ab6850c8` fixes that, and is [held back](../../decisions/replay-timeline.md#held-back).
- **Test:** None in the product. That commit has `a_node_that_copies_a_pool_gets_the_last_half_minute_first_though_some_of_that_has_older_parents`.
