# What the search for bugs has found

`tidewire sim search --seeds A..B` is described in [the simulator's page](../docs/simulator.md). A seed replays a failure
only at the commit where it was seen, so each is given with its commit. That a seed passes after a change is weak
evidence, since any change throws the dice again; what counts is that its kind stops turning up.

The longest run so far tried about 3,400 seeds, and the twelve that are open below failed. None has shown
a panic, an accepted transaction lost by its node, a child before its parent, or an honest peer accused.

## In the protocol

| Seeds | Seen at | What went wrong | State |
|---|---|---|---|
| 543, 895, 1282 | `f643915` | A few transactions took 40 s or more, or never came, once the repair's one budget was in debt | Pass since `eff48cd` split the budget and capped its debt |
| 1042, 1595, 1828, 2147, 2355 | `f643915` | With short IDs of 9 to 16 bits and thousands of transactions a second, the heal took up to 72 s or never ended. The cause was not traced | Pass since `355f8f3` changed how collisions are handled |
| 373, 705, 2546 | `742ddfb` | **Locked out.** While some nodes are down, the rest fill each other's inbound slots. A full listener makes room only for a peer that it lost to silence, not one that was killed, so those that come back stay alone, or form a network of their own, for good | Open. It needs eviction among inbound peers |
| 1591, 2219, 2688, 2763 | `742ddfb` | **A miss hides among wrong clocks.** The last of a backlog took 32 to 42 s. In all four, 5% to 23% of clients' clocks are wrong by 20 s or more, and the flood is weakened or the nodes' clocks are wrong too. Probably the miss shows only as one doubtful lead among many. Seed 2157 at `f643915` was alike | Open |
| 1286, 2591 | `742ddfb` | **Slow for good after most nodes restart.** With default settings and about 30 tx/s, delivery still takes 10 to 11 s at p99 half a minute later, and 4% to 12% of arrivals come by the repair. Probably some nodes feed only each other, and do not blame their feeds because at that rate the repair brings transactions too late to count as fresh | Open |
| 90, 1747, 3070 | `742ddfb` | **Busy when cut off.** A node whose peers stop hearing it answers `busy` until it judges them silent, though a node that is cut off is not busy. In one-way partitions that was up to 41% of the run's answers | Open |

## In the checker

Both were in the first 300 seeds, and the test network would have met them too.

- **A node that restarted was blamed for admitting twice** (seeds 7, 42, 83 and eight more, at `f643915`). The checker presumes that
  a node still has whatever is within 2 s of expiry, since it may rightly have dropped it. But a node that had really lost one
  fetched it again. Now exactly those that the node did not list on restarting may be admitted once more.
- **A transaction was owed though its parent had been wiped out** (seed 100, at `f643915`). The only copies of a parent and its
  child were wiped while the child lay parked at a third node, which admitted it when the parent expired. The checker took
  that for a late delivery. Now a transaction whose accepting node was wiped is owed only if some node holds it with its ancestors.
