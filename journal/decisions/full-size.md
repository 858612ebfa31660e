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

## The rehearsals

Each row is one run on VMs of 8 AMD cores, whose traffic goes through tunnels that use those cores. Their speeds differ by up to a factor of two. The heals had their pools on a RAM disk.
The harness calls a run *overloaded* when a machine's cores are full or its nodes' holdings cannot be listed. Here the nodes' own repair filled them, so those runs count as failures.

### On 8 machines and a spare, at `d7121223`

| Run | Nodes (on a machine) | tx/s | Outcome |
|---|---|---|---|
| 1. No faults | 720 (80) | 3,500 | Passed: p99 1.11 s, 5.61 B, and all 1,089 reads answered. Machines were 65% busy |
| 2. Surge | 32 (4) | 100,000 | **Failed**, overloaded: p99 18.7 s from the OK, 31% `busy`, and 5.6% never accepted |
| 3. Heal | 320 (40) | 7,000 | **Failed**, overloaded: a third of the backlog had come after 49 s, and 43% of answers were `busy` |
| 4. Surge | 16 (2) | 100,000 | **Failed** on machines that were 28% busy: p99 12.9 s from the first submission, 4% `busy`, and 20.6 B |
| 5. 32 links, 6 kills and a loss of power | 640 (80) | 3,500 | **Failed**, overloaded: p99 30.8 s, incomplete 16 s after the load, and 47% of absent IDs answered. No OK was lost in 86 restarts |
| 6. Heal | 320 (40) | 3,500 | **Failed**, overloaded: not healed in 49 s, and 26% `busy`. Without chains or reads, [`5b39aa9` had taken 20.8 s](ten-thousand.md#the-rehearsals) at this packing |

- **Repair fed itself once processor time was short.** In run 3 the relay's thread had 70% of a machine, and its costliest functions kept books: `Keys::add_up` 5.1%, `Pulls::owed_by` 4.8%, `Relay::tick` 3.5% and `Kept::count` 2.6%.
  In run 5 an eighth of the nodes were away for 4 s, and then every machine was full. They sent a million sketches, and a pull brought 16 transactions.
- **In the surge, nodes far from all their peers fell behind before anything had lost power.** They had idle cores, and up to 10 MB unread on one connection of a link, which waited for another that was still in slow start.
  On one machine the proxy hides that, since it has no slow start.

## What the harness needed

| Problem | Choice | What else was possible |
|---|---|---|
| One late machine [voided the run of 20,000](ten-thousand.md#the-runs) | The machines wait for each other twice: before they start their nodes, and until those are ready and linked | With only the second wait, the listeners that start first would get most links |
| A cut from outside [came 20 s late](ten-thousand.md#the-runs), and now the start is not known beforehand | With `--shape`, each machine's kernel drops what comes from the other side. In both heals all machines were cut within 0.1 s of each other, and joined within 0.1 s | Dropping at the sender would tell its kernel. Without root, the cut must still come from outside |
| In an outage the frozen node's kernel went on acknowledging | The same filters silence its ports | |
| A trial did not find the slow machines | `fleet choose` ranks them by their last run: stolen time, busy cores, waiting for the disk, late probes and resent segments | Ranking by how late their nodes were would choose by the result |
| Both gateways, their standby and four fifths of the clients were on one machine | `load.gateway_spacing` | |
| Nobody asked for absent IDs or digests | `load.reads_every`. The limit leaves out nodes that are down or catching up after a fault, and the verdict gives the share of all too | |

A client on another machine does not send again the ancestors that a dead gateway had accepted, as it would on one. That can only count against the nodes.

**At full size,** one machine of 250, run alone with its 80 nodes of 20,000, took 0.08 cores for the harness and made its 875 filters for a cut. With real traffic the harness takes 0.1 to 0.3 cores.
`fleet choose` reads 250 results in 2 s. The merge took 26 s and 370 MB for 250 made-up results in which every node's holding differs, and 5 s and 660 MB for a surge.

**Choosing helps less than hoped,** because stolen time moves. One machine had 1, 11, 24, 7, 12 and 11% stolen in six runs, and another 16, 18, 5, 0, 4 and 8%. It rose with the load in the surge.
So pack with slack, and do not count on the choice.
