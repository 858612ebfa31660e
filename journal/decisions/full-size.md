# Three questions for 250 machines

**Status:** current.

## The questions

One machine cannot answer these: it has too few cores for the nodes, and its network is only two or three hops across. Each run has worldwide round trips, chains and uneven load.

| | Question | Scenario | Yes means |
|---|---|---|---|
| 1 | Do 10,000 nodes heal an even partition of 90 s, at 7,000 tx/s? | `fleet-heal` | `heal` and `healed` within 30 s, no `busy`, and `fresh` within 10 s |
| 2 | Do 20,000 nodes keep the promises at 8 links and at 32, while 1% are killed and a machine loses power? | `fleet-twenty-thousand` | Nothing lost, 3 s at p99, 6 B of overhead, 15% of growth, and 99% of absent IDs and digests answered |
| 3 | Do 500 nodes carry a surge from 20,000 to 100,000 tx/s, while the busiest gateway and a tenth of the listeners lose power? | `fleet-surge` | Nothing lost, and 5 s at p99 from the first submission to the last healthy node |

A rehearsal on 16 machines, packed like the full run, asks something smaller. Do the scripts work on rented machines, whose tunnels cost processor time? How many nodes does such a machine carry in a surge,
and at what rate can its 40 nodes heal? And does any aim fail already at a sixteenth of the size?
