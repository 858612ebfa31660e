# T960: after a common start, a large network never gives a 404 or a digest

- **Kind:** `not_ready` without need
- **Summary:** If all nodes start together and some node is always restarting, none gives a 404 or a digest for the stamps before its start. Among thousands that is always so. Payments are relayed. Starting a few listeners first avoids it.
- **State:** open. 0.2.1 has it too.
- **How it showed.** [20,000 real nodes](../../decisions/where-the-time-goes.md) delivered every payment, and answered none of 70,000 reads. Runs 41 and 46 of 0.2.1 had shown the same, which was put down to their collapse.
- **Cause.** With no peer to vouch for it, a node waits until no peer says a doubt above 1. Each says one less than the greatest that it hears, and 6 while it has a peer to cover. So all nodes within five hops, which is all nodes, have to be settled at one moment. Among 60, one restart a second is enough to prevent that for good.
- **Failed fix,** `82c50e12`. From 30 s after its return, a node went by the least doubt that each covered peer had said since. All 40 lasting nodes of the story were then whole after 33 and 35.5 s, and without it none after 50.
  I wrote down as its price that a holder that links late is waited for by fewer nodes, and never wrote that story. It is [a wrong answer](../closed/W1000-late-holder-in-a-long-catch-up.md), so the fix is out again. [One starved node](T1110-starved-node-holds-up-a-common-start.md) defeated it anyway.
- **Not chosen.** Ignoring hearsay after 30 s would deny what a slow holder has, two links away.
- **What would do.** A doubt that says whether its cause has shown a backlog, which is a change of the wire.
- **Test.** `protocol: a_common_start_ends_though_some_node_is_always_restarting` is expected to fail, and so is the case `common_start_amid_restarts_never_ends` on 48 real nodes.
