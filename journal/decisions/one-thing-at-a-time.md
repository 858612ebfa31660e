# A node that is short of time does one thing at a time

**Status:** partly superseded. Its rules for the stream's suppliers went with [the replay](replay.md), and the rest now heed that. It continues [the stream](stream.md).

- **The problem.** With the stream, 80 crowded nodes healed no faster than before, and chains took 48 s or never ended.
- **The choice.** While the flood's answers queue, the stream keeps to one supplier. While the stream delivers, nothing in history is compared or claimed. And no node subscribes across a cut before it can admit what would come.
- **The numbers.** See [the results](#results).

## How it was traced

Each node printed a line a second: what it had admitted in each way, the age of what the flood brought, and how long its upstream peers' answers had queued. `perf` ran beside that.

- All processors were full until the last node was done. Every relay thread ran for about 140 ms a second, and waited for a core for 840.
- The load alone takes 56% of the cores. A transaction of the backlog costs about 5.5 µs, the harness included. So the floor there was about 20 s.
- **The state is bistable.** Once the flood is over 2 s late, all that it brings counts as late, every probe of the newest zone differs, and pulls race it. That costs the time which the flood needs to recover.
- Priority within a process gives none between processes. A listener with eight downstream peers needs its whole share for the flood, while its neighbours spend theirs on history.

## Each step

One run each, of 60 real nodes on 12 cores, 33 of them listeners, with a cut of 90 s at 7,000 tx/s. Other work shared the machine, and its speed varied by a third between runs. So only large differences mean anything.

    tidewire-lab testnet scenarios/fleet-partition.toml --nodes 60 --set network.listening=0.55 --data-dir /dev/shm --seed 1

| Step | Heal | New payments, p99 |
|---|---|---|
| `0fd45181`, built with no inlining between units | Not in 54 s, with 15% `busy` | Never |
| No passes, proofs or old claims beside a heavy stream, and readiness idle. One test moved out of a loop over claims, where it took 5% of all cores | 40.5 and 38.0 s | 11.5 and 7.8 s |
| *Dropped:* the heap in huge pages by glibc's switch, on a slower machine | 45.0 s | 23.6 s |
| The second row with thin LTO, as are all below | 29.5 s | 9.1 s |
| With a cut of 36 s: nor names, owed claims, or probes while the flood is late | 14.7 s | 6.9 s |
| The same, and one supplier while the flood queues | 14.1 s | **3.8 s** |
| *Dropped:* not flooding or claiming the last seconds before the links came back | 16.1 s | 4.3 s |
| A cut of 90 s again, with readiness running and [cheaper look-ups](cache-misses.md) | 26.1 s | 4.9 s |

The test in the loop came with `1401a7e9`, which had only been simulated. The simulator charges nothing for such work.

## Chains

The same network, with `wallets-partition.toml`.

| Step | Heal | Bytes for each gained | What followed |
|---|---|---|---|
| The rules above (`ccc72179`) | 71 s | 2.5 | |
| Orphans no longer lead to a trial of their sender | Not in 50 s | 1.9 | |
| Nor do nearer peers replace upstream ones, and nothing new is claimed while orphans wait (a cut of 50 s) | Not in 41 s | 1.8 | |
| *Dropped:* that, with 256 MB for any peer's orphans | Not in 46 s, and 39 s | 1.4 and 1.06 | 135 MB of orphans at some nodes |
| Nor does history lead to a trial | **27.4 s** | 1.26 | Payments from after the cut were still missing at the end |
| Children do not wait for a slice in which only a few parents are missing | 35.2 s, on an overloaded machine | 1.29 | The same |
| Nor for chunks that are likely to bring nothing | 34.1 s | 1.45 | 164 deliveries missing |
| Orphans get more room beside a fast stream (`5d41045e`) | 33.1 s, on an overloaded machine | 1.32 | All complete |

`c02c6c5c` then removed the rule that nothing new is claimed. It made payments that do not descend from the backlog wait 23 s, which two stories forbid.

In the simulator, the case of `chains_heal_as_soon_as_other_payments` went from 30.6 and 27.9 s to 17.9 and 15.7, on seeds 1 and 2.

**What is left.** The side that lacks more must gain on the other's new payments too. Once the other side's nodes are done, they flood it with children that it cannot admit yet. A listener drops those beyond each sender's share, and fetches them again from every neighbour: up to 27,000 duplicates a second at the last few.

## Under siege

Peers that trickle took turns at holding the stream's slices, while the honest peer's claims were left to the stream. So a node that has fallen behind with time to spare goes on claiming.
These are p99 in seconds, for seeds 1 to 8 of the simulated siege in `tricklers_cannot_make_a_node_take_itself_for_the_slow_one_and_wait`.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before | 18.4 | 21.1 | 6.2 | 8.2 | 12.5 | 21.3 | 23.7 | 19.1 |
| Claims go on | 14.1 | 17.3 | 6.2 | 8.2 | 9.0 | 13.5 | 18.7 | 14.7 |
| Also four suppliers, and no patience for queues | 9.7 | 13.0 | 6.2 | 8.2 | 8.8 | 15.2 | 9.8 | 13.9 |
| The same on later code (`63732358`), where the second row had come to 20.1 on seed 1 | 8.5 | 13.7 | 8.3 | 6.2 | 7.2 | 12.0 | 11.6 | 11.4 |
| **There, four suppliers, but the patience kept** | 13.2 | 15.8 | 8.3 | 6.2 | | 11.8 | 13.0 | |

Without that patience, a node on a thin line fetched 237 kB twice, where 120 are allowed. Subscribing to the best supplier changed nothing, because it was never eligible.

## On a line that is too thin

A node that had fallen behind fetched whole slices twice. Its flood was still working off first hops that were ten seconds old, so claims to those slices timed out, and were pulled beside it. Such a node now leaves stamps that old to its pulls.
These are duplicates in the story `a_node_that_cannot_read_the_whole_load…`, over ten speeds of its line. It allows 120 kB.

| | kB | Within the limit |
|---|---|---|
| Without the last section's rule | 52 to 439 | 2 |
| With it | 52 to 580 | 2 |
| *Dropped:* no early hedge for old claims; none at all | 52 to 915; 52 to 742 | 2; 2 |
| *Dropped:* three times the timeout while answers queue | 52 to 547 | 3 |
| *Dropped:* a wait is forgotten while the slice is free | 52 to 624 | 4 |
| **The flood keeps out** | 52 to 272 | 9 |

## Wrong guesses

- **"Stragglers should fetch before they serve."** The cores were full to the end, so the order mattered little, and waste did.
- **"New payments are late because their parents lie in the backlog."** Those are counted apart. It was the queue at each hop: 600 ms, where 15 is usual.
- **"Chains need more room for orphans."** That saved bytes and no time. The floods of the two sides had mixed, and each node that could admit nothing was a hole in its own side's.
- **"Released orphans are flooded too late."** They were not flooded after 5 s already.

## Results

Release builds of `4c23b8f2` and `c1710f9c` ran in turn, on a quiet AMD EPYC with 32 cores and no AVX-512. The chains ran on its other half, 40 s later. The command is that of [the stream's runs](stream.md#results).

| 80 nodes on 16 cores, seeds 1, 2, 3 | `c1710f9c` | Now | Aim |
|---|---|---|---|
| Heal, s | 42.2, 36.0, 43.4 | 23.8, 24.3, 24.3 | **20,** and 25 at worst |
| New payments at p99, s | 15.6, 11.0, 35.3 | 3.8, 4.5, 3.9 | 5 |
| `busy` answers | 19, 4,712, 44,814 | None | None |
| Bytes for each gained | 1.063, 1.054, 1.067 | 1.045, 1.059, 1.051 | 1.1 |
| With chains: heal, s | 43.9 on seed 2 | 49.0, 34.3, 35.7 | **30** |
| With chains: bytes | 1.54 | 1.93, 1.31, 1.64 | **1.1** |
| On 12 cores: heal, s | Not run | 40.1, 46.8 | Done |
| On 12 cores: new payments, s | | 12.6, 38.5 | **10** |

Aims in bold are missed. The harness called the old build's third run overloaded, and its chains on seeds 1 and 3 gave no report within 185 s.

## A second try at chains

One run each, of `wallets-partition.toml` on 32 real nodes with 14 links and six cores, beside other work. The harness called all four overloaded. `cd614c0c` has the last row, and the next commit removed it.

| Step | Heal | Bytes for each gained | `busy` |
|---|---|---|---|
| A build from the middle of [the first try](#chains) | 41.4 s | 1.53 | 0.01% |
| Gaps behind waiting children are fetched several at a time, the flood does not ask again for a stub, and upstream peers have a full share of the orphans' room | 45.3 s | 1.52 | 4.5% |
| Also, a congested node takes new orphans only in proportion to what it can admit, and samples one peer a second | 38.7 s | 1.47 | 3.3% |
| Also, it pulls no claim to what is new from a peer that has brought only orphans | 37.3 s | 1.55 | 2.2% |

Those differences are within the machine's noise, and the unchanged code was not run beside them. The traces showed three things:

- **The side that lacks more has 520,000 to 620,000 to fetch,** against 180,000 for the other. At 20,000 a second that alone takes the 30 s. The smaller backlog mostly came in 12 to 20 s.
- **Once waiting children fill their room, only one chunk is on its way.** That stalled the two slowest nodes of the first run for 2 to 6 s at a time.
- **Claims fetch 2,000 to 8,000 new orphans a second,** since a supplier of the backlog has earned room for them. They leave holes in every slice after the cut, which took the slowest nodes over 20 s to fill.

That refetching was the main cost was a wrong guess. Duplicates fell by half, and the heal was no sooner.
