# Keeping the nodes of a heal in step

**Status:** current. It follows [replay-timeline](replay-timeline.md), and brings back most of what that [held back](replay-timeline.md#held-back).

- **The problem.** With a fifth of a core for each node, a cut of 90 s took 35 to 50 s to heal ([T37](../bugs/open/T37-long-heal-collapses.md)). The lines would allow 9.5 s.
- **The choice.** The flood stays on its own side of the cut, a starved supplier holds back followers that are ahead of it, and a starved node spends less on all but the backlog.
- **The numbers.** On 80 nodes, chains heal in 30.6 s for 43.9, and very uneven sides in 42.5 s for 50.7. **Three sides gain nothing, and every aim is missed:** they were 19, 25 and 25 s, and 5 s for new payments.

Every figure is of one run with thin LTO, a cut of 90 s, `--set network.listening=0.45` and 4 s of warm-up. Differences under 3 s are noise.

## Where the time goes

`wallets-partition`, seed 9100, 80 nodes on 16 virtual cores of an EPYC. A second network ran on the other 16, which are not independent, so these are slower than the trial's 25 s on a quiet machine.

| | `d505188a` | `8a5dce05` | Limit |
|---|---|---|---|
| Half of the nodes have the backlog, s | 31.5 | 22.7 | |
| 90% | 37.8 | 28.9 | |
| The last | 43.9 | 30.6 | 9.5: 379,000 payments at 150 Mbit/s, beside the live load |
| Delivery at p99, s | 22.9 | 16.8 | |
| A node's time for each admission, µs | 13.7 | 10.1 | 1.1, by a trial's loop that only hashes, copies and indexes |
| **Core-seconds up to the 90%** | **600** | **452** | |
| Relay threads | 387 | 283 | |
| Saving gaps | 55 | 30 | |
| API | 43 | 32 | |
| Store and pledge | 27 | 25 | |
| Harness: wires; clients and checker | 52; 37 | 46; 36 | |
| Of all that, in the kernel | 132 | 107 | |
| Idle, so waiting for lines or peers | 14 | 14 | |

The pools were in memory, so nothing waited for a disk. The second build also has a cheaper API and cheaper gaps, which are not of this page.

| The same, heal in s | Half | 90% | Last | Delivery at p99 |
|---|---|---|---|---|
| `partition-uneven-capped`, before; after | 42.7; 35.4 | 45.0; 40.2 | 50.7; 42.5 | 2.4; 2.1 |
| `partition-three-sides`, before; after | 37.1; 34.8 | 40.2; 38.6 | 47.4; 47.5 | 12.1; **20.8** |

**Why the last are last.** The cores are 97% busy, so the order in which nodes finish should not matter. But with chains it does.
A node that has finished takes the other side's new payments too, which doubles its flood, and passes them on as orphans to those that have not.
Among 45 nodes the replays brought 750,000 a second until the first had finished, and 200,000 ten seconds later. A wallet that moves to such a node also makes a payment that its own side cannot admit yet, so the spread between the first node and the last sets the delivery time.

## Each change

On 45 nodes and 9 cores of a busy Xeon, `wallets-partition` with seed 1. Each row adds to the one above. The harness's own cost in the cut varied by a fifth between these runs.

| Build | Half | 90% | Last | Delivery at p99 | Core-s to the last |
|---|---|---|---|---|---|
| `d505188a` | 28.9 | 32.9 | 35.0 | 8.4 | 308 |
| A trial's patch, as it was | 28.5 | 34.5 | 36.0 | 10.5 | 317 |
| No second lane while the flood is late | 24.9 | 32.6 | 38.0 | 13.4 | 335 |
| Short lists for followers that are ahead | 22.9 | 29.1 | 33.7 | 5.4 | 300 |
| A lane does not wait for pulls; a late flood counts as congestion; three batches in a turn | 20.4 | 24.6 | 26.7 | 5.4 | 238 |
| Rarer first hops, and the rest below; seed 2, with a cheaper harness | 22.0 | 25.4 | 26.4 | 9.1 | 234 |

The trial had measured its patch at 28 to 32 s for 34 to 49, and its first part, which keeps the flood on its own side, at a quarter off the 90%. Here the patch alone showed no gain. Both of its rows were profiled, which costs a little.

| Left out of `8a5dce05`, on the 80 nodes | Half | 90% | Last | Delivery at p99 |
|---|---|---|---|---|
| Nothing | 22.7 | 28.9 | 30.6 | 16.8 |
| The short lists | 23.4 | 29.3 | 36.1 | 17.9 |
| The 100 ms more for each batch | 23.8 | 27.2 | 31.8 | 15.7 |

So the short lists cut the tail, and **the rarer batches show no gain of their own with chains.** The three changes of the fifth row were not timed apart. Each answers something that a node's trace showed:

- One listener's lane waited for 4 s at its first slice, since pulls had begun at the same one and kept just ahead of it.
- Nodes that only dial are seldom short of time themselves. So they did not ration orphans, and pulled all of the other side's new payments.
- A turn of leisure was one batch in either direction. A follower that lacked 380,000 therefore got them no faster than its supplier got its own 250,000.

**Uneven sides,** on the 45 nodes: 47.7 s with the rules above, and 42.1 once nodes that had merely been quiet no longer took the last half minute first, and asked holders in turn. Mending the first wrong guess below, and rarer first hops, made it 39.3. Three sides went from 46.5 to 34.5 s by the same steps, though a build disturbed the first run.

## Wrong guesses

- **"A follower is as far as the last name that it was listed."** A log that is being filled has new stamps among the old. Followers of the same backlog so passed for ahead, and got 30 a second for 15 s. It now goes by what they have just asked for.
- **"Queues in most answers show that processors are the limit."** A thin line has them too. It then got a window of 1 MB, and new payments waited behind that: `a_node_that_joins_empty_on_a_slow_line_gets_new_payments_in_time` failed.
- **"Any brisk lane may go ahead of pulls."** `an_even_split_heals_with_each_body_sent_once` then had duplicates. Only a starved one does, or a large one that is new or brisk.
- **"A lane up to the present costs nothing."** A liar's first two tries then listed its whole log, for 468 kB in place of 385 ([H451](../bugs/open/H451-false-landmarks-cost-lists.md)). A list that belies the first landmark now ends the lane, which makes it 323.
- **"Asking for the next list ahead of the gets only saves a round trip."** In three worlds of `a_wiped_node_does_not_deny_what_a_holder_that_only_dials_has_shown`, the node then caught up before the holder had dialled in, and gave a wrong 404. Only the full suite showed that. The cause lay in whom a new node takes for a stranger.

## Two stories that the trial's patch failed

Each was traced by switching single rules on and off.

- **`two_chains_under_one_stamp_cross_in_time_though_one_holder_often_refuses`** fails if a node ticks only every 250 ms beside any brisk replay. By reading, its refused pulls are asked again at ticks. Only a starved node now ticks so seldom.
- **`a_far_node_heals_in_time`** takes 32 s while its lane waits for each slice that is being pulled, and 29 s if it goes ahead. Without second lanes, and still waiting, it takes 30 or 31 s. Its line needs 20 s for the backlog alone, and its limit is 30, so it remains marginal.

## What stands in the way

**The live load takes half of the cores before the backlog gets any.** In the cut, 45 nodes and their harness use 4.5 to 5.7 of 9 cores, for half of the flood. A payment of the backlog then costs about 7.5 µs, of which the relay's thread takes 4.3 and the harness 1.7.
That is 106 core-seconds on the 4.5 cores that are left, or 24 s. Uneven sides have nearly twice the backlog, and the whole flood from the first second. No order of fetching brings those to 25 s: the flood and each payment have to get cheaper.

The profile is flat. Of all samples, with the trial's patch:

| % | Work |
|---|---|
| 21 | Harness |
| 13 | Sockets, ciphers, copies and page faults on links |
| 11 | Admitting the backlog. Half is looking up the payment and its parent |
| 10 | API, half of it for the harness's follower |
| 7 | Flood and orphans |
| 7 | Ticks, with a sixth each for gaps, probes and looking up landmarks |
| 6 | Lists, with the index that they need |
| 6 | Decoding, mostly SHA-256 |
| 5 | Store |
| 4 | Saving gaps |
| 3 | Reading bodies |

**Not built:**

- **Holding a finished node back until its peers have finished.** By the timelines it would save 4 to 6 s with chains. But it only moves the wait to the new payments, and on machines of their own it gains nothing. Peers would also have to say how far they are.
- **Cheaper orphans.** Filing and releasing them takes 5% of the cores in the last seconds. The rest of that phase is the flood itself.
- **Trusting a lane's tags in place of the look-up for duplicates.** It would save 2%, and submissions, imports and salvage would all have to keep the tags true.
- **With three sides,** the smallest side's holders have no place, so its backlog comes last, from logs in which it lies among what is held. One node had four lanes that each brought a few hundred a second for 10 s, while it lacked 130,000.
