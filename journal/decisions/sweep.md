# A simulator in which things can be slow, and one table for all of it

**Status:** current.

- **The problem.** The protocol kept its promises in the simulator and broke them on real machines, where processors fill and paths lengthen. And fixing one scenario often broke another unseen.
- **The choice.** Simulated nodes pay for CPU and obey TCP's windows. `tidewire-lab sweep` runs every scenario, shrunk to 1,000 tx/s, and prints one table.
- **The number.** A shrunk case still shows its fault: on long paths 40 nodes take 23 s at p99, as 100 had at the full rate. The first design passed 155 of 244 runs, and [was replaced](second-design.md).

## Shrinking

A heal of 100 nodes at 7,000 tx/s is 95 million admissions, and of 40 at 1,000 it is 5 million. The options were to shorten time, or
to shrink the network and the load. Time cannot shrink, since the protocol's timers and the promises do not. So the load shrinks, and
every capacity with it: lines, disks, pools and processors are as full as before, and a backlog takes as long to clear.

Three things do not simply follow the load.

- **Links need listeners.** Of 40 nodes 16 listen, so "32 links" would be 16. At 32 links a network keeps 90 nodes.
- **A thin uplink is thin against what its own node is offered.** Ten submitters become four, so each takes 250 tx/s in place of 700,
  and not 100. Scaled with the whole load, the uplink would be 2.5 times as overloaded as was meant.
- **Costs for each second stay.** Overhead is higher in a shrunk run. The limits are left as written, so there it is stricter.

The shrinking is a list of ordinary `--set` flags, and not a mode of the simulator. The command that replays a failure is then long, but it
hides nothing, and any of it can be edited.

## The price of CPU

Timing the simulated node itself would be exact, but no seed would replay. A price for each kind of message would have to follow every
change of the wire. So the prices are for what can be seen from outside any protocol: frames, bytes, admissions, and entries read from
the pool. The protocol reports only one number, its sketch decodes.

They are fitted to real nodes on direct links, 40 to a machine, which took 3.75% of a core each at 7,000 tx/s and 1.5% at 1,000. The slope
is 3.75 µs for each transaction, which I split by guess between bytes and admission. The rest goes to frames. A decode costs
[what was measured](../../results/archive/scale.md#sketches) for 16 differences.

| `peak.toml`, 100 nodes, seed 1 | Real | A frame at 9.4 µs | At 16 µs (kept) |
|---|---|---|---|
| Of a core, at 7,000 tx/s | 3.75% | 3.28% | 3.73% |
| At 1,000 tx/s | 1.5% | | 0.9% |

My first price came from the 600 packets a second that a real node sends. But those include TCP's acknowledgements, and a node gets only
about 340 frames. The fit at the peak is by construction. At 1,000 tx/s it is 40% too low, since a real node also pays for waking on its
timers, which is not charged. On one crowded machine real nodes take twice these figures.

A node may run a millisecond ahead of its processor, so an idle one needs no event for each input, and the flood's timing in a quiet
network is as it was: 1.13 s at p99, before and after.

## TCP

A link's window had been at least 64 KiB, and never closed for idleness, so a peer that was newly asked sent at full speed. Now it starts
at ten packets and restarts after a pause. Events for each packet would have made a heal forty times as costly, so a frame is cut only
where the window ends, and acknowledged piece by piece. A loss is drawn for each piece, and delays it and all behind it. The peak on 100 nodes
took 34 s of CPU to simulate with this and the processors, against 33.

It matters. With a quarter of 24 nodes starved, one of them took its late reading for a thin uplink, and said `busy`, on 3 seeds of 24 in
the old simulator and on 8 in this one.

As a check of the whole, I ran `partition-shared-cores.toml` at its own size, with `network.transaction_cost=2.4`, since a real heal on one machine
costs 9 µs for each transaction and not 3.75. It healed in 26.3 s (seed 1), where 100 real nodes on 32 cores take 22 to 35.

## What the first sweep showed

Two seeds at 8 and at 32 links, so four runs of each. [The whole table](../../results/archive/sweep/first-design.txt).

| Case | Passed | Worst |
|---|---|---|
| A tenth of the nodes gain 600 ms; all do | 0; 0 | p99 12 s; 24 s, with 66 B of duplicates |
| 1.5 times capacity from the start | 0 | p99 70 s, with 93 B of duplicates |
| 1.5 or 5 times capacity, as a surge | 0 | In time, but under 70% of capacity, or `busy` for too long |
| A thin uplink, for minutes | 0 | 161 s |
| A sole holder | 0 | 45 s at 8 links, and never at 32 |
| A tenth of the nodes are short of CPU | 0 | They fall behind by more than their shortfall, or stay `busy` |
| 31 of 32 peers turn, and withhold; trickle; censor | 2; 3; 2 | p99 21 s; 11 s; the slowest 14 s |

I had expected every new scenario to fail. `cut-off-partly`, `cut-off-one-way`, `partition-three-sides`, `partition-shared-cores`, `staggered-start`
and `unlike-lines` pass when shrunk. The first three had failed only over real TCP, so there the simulator is still too kind.

Some failures look like the shrinking's doing. The limits on overhead in `peak`, `no-upstream`, `sim-thousand` and `sim-hostile` were set for larger loads or networks, and
`sim-kestrel` and `sim-discovery` have too little load for growth to mean much. So may be the cost of healing the two uneven partitions (1.17 bytes for each gained in one run, against a limit of 1.1). Judge those at their own size.
