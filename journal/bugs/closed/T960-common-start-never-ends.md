# T960: after a common start, a large network never gives a 404 or a digest

- **How it showed.** [20,000 real nodes](../../decisions/where-the-time-goes.md) delivered every payment, and answered none of 70,000 reads. Runs 41 and 46 of 0.2.1 had shown the same, which was put down to their collapse.
- **Cause.** With no peer to vouch for it, a node waits until no peer says a doubt above 1. Each says one less than the greatest that it hears, and 6 while it has a peer to cover. So all nodes within five hops, which is all nodes, had to be settled at one moment. Among 60, one restart a second is enough to prevent that for good.
- **Fix.** From 30 s after its return, a node goes by the least doubt that each covered peer has said since. A doubt that never falls, as beside a slow holder, still holds everybody up, and so does a peer's own 6.
- **Not chosen.** Ignoring hearsay after 30 s would deny what a slow holder has, two links away. Keeping the least doubt from the start would end sooner, but a holder that links a second late would then be waited for by fewer nodes, in every common start.
- **Price.** A holder that first links over 30 s after a common start is waited for by its peers and theirs, and no longer by nodes further off. Without restarts those had finished long before.
- **Test.** `protocol: a_common_start_ends_though_some_node_is_always_restarting`. None of its 40 lasting nodes was whole after 50 s. Now all are after 33 and 35.5 s. **It has not been run at full size,** where the cause was read from the nodes' logs.
