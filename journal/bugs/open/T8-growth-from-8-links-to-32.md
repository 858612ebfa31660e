# T8: overhead grows by over 30% from 8 links to 32

- **Kind:** Stops, warnings and costs
- **Summary:** Amid faults, on uneven lines or without the flood, overhead can grow by over 30% from 8 links to 32. *No fault needed.*
- **State.** Open without the flood, with many reads, and with faults on short processors. [The latest figures](#the-latest-figures) are last. Since [one walk](../../decisions/one-walk.md), the glances and sweeps below are gone.
- **How it showed.** With every client's clock wrong, overhead at nodes that only dial grew by 47% in the test's run, and [the sweeps](../closed/N9-old-stamps-hide-a-backlog.md) made that 85%. In `peak.toml` it is under 1%.
- **Cause.** Late stamps are always in flight in the newest zone, so every look at it was answered slice by slice, and 32 links make three times as many looks as 8. A node with 32 links also makes a third more sweeps.
  And late stamps end the agreement of all peers at once, so all those sweeps come within 3 s of each 12, and the test's 10 s have a whole round.
- **Fix.** The newest zone is answered by buckets, and looked at by slices only if the peer cannot be proven to be a moment behind (`repair/glance.rs`). The wait comes off the claim's timeout, so no bound grows. Nodes that only dial pay:

  | | 8 links | 32 links | Growth |
  |---|---|---|---|
  | The test's 10 s | 4.43 B | 6.35 B | 43% |
  | Two whole rounds of 12 s | 5.14 B | 6.31 B | 23% |

- **Test.** `overhead_does_not_grow_with_the_links_when_every_clients_clock_is_wrong` passes. `overhead_does_not_grow_with_the_links_without_the_flood` is expected to fail.
- **Left.** In `sim-uneven.toml` at 120 nodes, those that only dial pay 5% less with 32 links on seed 1001, and 49 to 61% more on 1002: up to 4.5 B in place of 2.8. There a quarter of the echoes list the newest zone by slices, though
  next to nothing is pulled. Why they differ has not been traced. Without the flood it is 81% in the test. In a run of 90 nodes, 32 links made twice the pulls and five times the first-hop announcements. No fix has been tried for either.
- **Cost.** While late stamps are in flight, a lone miss is found 750 ms and a round trip later.
- **Failed attempts.** One pause for the whole node gave 1%, but a siege then took 18 s. Spreading those sweeps over the round moves bytes in time, and saves none. It gave 18%, but made 8 links dearer in the test (4.91 B), and `children_that_set_out_late_in_a_slow_network_cost_few_exchanges` failed.
  Spreading only long rounds gave 32%, and `the_bound_under_siege_holds_while_late_stamps_are_in_flight` failed, which was not traced.
- **Attacked.** A node that alone held a payment was stopped while it was glancing at 32 peers, and got no all-clear. By reading, a glance counts towards neither readiness nor a handover, and puts off no sweep.

## Across machines

Among [1,280 real nodes](../../decisions/full-size.md) with kills and a loss of power, it grew by 32% at listeners and 73% at nodes that only dial. That is one pair of runs, and was not traced.

In the simulator it grows only as processors get short. These are single runs of `fleet-twenty-thousand.toml` on 160 nodes at 2,000 tx/s, in which ten or eleven nodes fail.

| B at listeners; at nodes that only dial | 8 links | 32 links |
|---|---|---|
| Kills, with ample processors | 14.7; 2.44 | 14.8; 2.65 |
| An outage, with 0.05 of a core | 15.8; 2.68 | 18.6; 3.57 |
| The same with 0.04 | 15.8; 2.65 | **Collapses** as the load begins, on two seeds of two |

What grows in the second row is the repair: fingerprints from 0.3 to 1.1 B, duplicates from nothing to 0.5, and sketches from nothing to 0.3. Announcements do not.
Probably all peers of a node that comes back walk its gap at once. [Holding the repair back sooner](../../decisions/late-flood.md#what-lost) cured neither row.

## The latest figures

Each is one run of seed 1. The simulations are of `47dae6e4`, and have no reads. The real nodes ran `33eb2415`.

| B at listeners; at nodes that only dial | 8 links | 32 links | Growth, % |
|---|---|---|---|
| `fleet-twenty-thousand.toml` on 160 nodes at 2,000 tx/s, with no faults | 14.42; 2.14 | 14.16; 2.08 | -2; -3 |
| The same with 11 kills | 14.71; 2.43 | 14.77; 2.68 | 0; 10 |
| `odd-clocks-clients.toml`, as in the test | 32.41; 6.15 | 33.63; 7.06 | 4; 15 |
| `no-upstream.toml`, as in the test | 44.78; 18.98 | 80.28; 51.46 | **79; 171** |
| [40 real nodes](../../decisions/fuel.md#results) at 300 tx/s, with six kills, and two reads a second at each | 44.29; 15.95 | 74.78; 34.63 | **69; 117** |

Without the flood it has become worse: nodes that only dial had paid 15.0 and 32.4 B. That has not been traced.
Each 404 and digest asks every peer, so reads cost in proportion to the links. In the last row, questions grew from 3.9 to 9.5 B and fingerprints from 4.6 to 15.5. The fleet has 130 times fewer reads for each transaction.

## A failed attempt: one budget

[One budget](../../decisions/one-budget.md) for notices, comparisons and pulls was meant to end the growth amid faults. It did not, and was taken back. These are 100 real nodes with it, on six cores at 2,000 tx/s, without reads, in B over all nodes.

| Seeds 8101 to 8103 | 8 links | 32 links | Growth, % |
|---|---|---|---|
| A tenth restart | 7.06, 6.65, 6.81 | 39.50, 8.72, 9.35 | **459, 31, 37** |
| Half pause for 3 s | 8.60, 8.25, 8.19 | 61.71, 27.58, 26.76 | **618, 234, 227** |

After a pause, fingerprints grew from about 1 B to between 7 and 12. They include the [names](../../decisions/digests-and-names.md) of claims, which were left outside the budget, since they are evidence. The test without the flood failed with it too.

## With permits in a crowd

These are the same networks at `22eb5d76`, where [a late node compares on few links](../../decisions/crowds.md#real-nodes). The host took most time from the first seed's runs. The test without the flood still fails.

| Seeds 9201 to 9203 | 8 links | 32 links | Growth, % |
|---|---|---|---|
| A tenth restart | 6.71, 6.59, 6.89 | 11.08, 7.24, 7.80 | **65**, 10, 13 |
| Half pause for 3 s | 8.77, 8.47, 8.63 | 50.97, 10.67, 13.28 | **481**, 26, **54** |

## With the mark

After a restart of a tenth, it grew by 24% at listeners and by 29% at nodes that only dial. After a pause of half, it grew by 5% and **33%**. Each is [one pair of runs](../../decisions/the-mark.md#real-nodes).
