# How much of a backlog a comparison lists, and with which peer

**Status:** superseded for a large backlog, which now comes by [the replay](replay.md).

- **The problem.** To catch up after a partition, a node compares pools with its peers, which list a fingerprint for each slice that differs, and then it pulls those slices.
  It was told of each slice 75 times, and pulled it once. That took a quarter of its processor time, and made [the second design](second-design.md) heal more slowly than the first.
- **The choice.** A comparison lists only as many slices as the node has lately pulled in two seconds. The peer that delivers most is the first to be compared with again.
- **The number.** Forty real nodes with full cores healed a 40 s partition in 11 to 12 s in place of 20.

A *supplier* is a peer from which the node is pulling its backlog. The code is `repair/comparison.rs` and `repair/progress.rs`.

## How we knew

`perf` on 40 real nodes with 32 links, which shared 12 cores at 7,000 tx/s. No function had over 2.4%, so a flat profile said nothing. Summed by caller, making, comparing, storing and ageing
fingerprints of slices came to 24%. The bytes of fingerprints then gave the 75.

The cause was one line. A comparison split the ranges that differed, oldest first, and stopped once the two nodes' *counts* there differed by as much as the node pulls in two seconds. But the two sides of an even partition count nearly the same and share nothing,
so the limit was never reached, and every comparison listed the whole backlog. Counts cannot say how much a range holds that the node lacks. What can be measured is how fast pulls work through slices.

## The options

The table gives the time to heal three simulated partitions, on one seed, at 1,000 tx/s. The first two have 90 nodes and 32 links, and the last 40 and 8. Each row adds to the one above.
*IDs salted* counts the work of making fingerprints. The simulator had charged nothing for that, which is why it had not shown the problem. It now charges 7 ns for each.

| | Two halves, short of CPU; IDs salted | A tenth of the nodes hold everything | Clients' clocks are wrong |
|---|---|---|---|
| Split until the counts differ by enough (`ea2d123`) | 13.2 s; 926 million | 7.6 s | 8.2 s |
| List a limited number of slices, from where that peer last delivered (`3eae300`) | 11.5 s; 538 million | 10.6 s | |
| Only a supplier lists more than one second of stamps (`39e123f`) | 10.9 s; 320 million | 13.5 s | |
| Compare again with the best supplier, and not with each in turn (`4cbc74b`) | 10.3 s; 290 million | 9.4 s | |
| Any peer lists as much as is pulled in two seconds (`d4f77a7`) | 10.2 s | 8.2 s | 23.6 s |
| **Remember which ranges have been pulled, and keep no position for each peer** (`41c9ee3`, and [the next step](yielding.md)) | 11.8 s | 8.2 s | 10.7 s |

The real runs were single, on a machine with other work: 19.7 s with the first row, 10.7 s with the second, and 12.2 s with `a6a4d5a`. [The results](../../results/archive/0.1.0/README.md) have the full size.

## What failed

- **Taking turns among the suppliers.** A node with twenty was three times as slow as one with two. Each had a turn every five seconds, by when its [window](windows.md) had closed again.
- **Letting only suppliers list much.** A node then kept one supplier for good. The one second of stamps that any other peer listed had been pulled by the time that its answer came, so no other could ever deliver.
- **A position for each peer to resume from.** Clients with wrong clocks stamp transactions up to 90 s ahead. One pull there moved the position past everything else, and the node sat idle with 1,200 orphans.

## Ranges that the limit could hide

A peer that counts *fewer* in a range either was across the partition, and has much to give, or was on our side and is behind us. The node assumes the second if it has just pulled in that range itself. That can be wrong. So it also splits the oldest few
ranges in which either end counts clearly more, and a comparison by hash adds a few others at random.

A few were not enough for a node that is deciding whether it is [ready](readiness.md). A review found that one transaction that it lacked could hide among many ranges that differed only because the *peer* lacked something. Until it is ready, and unless it is
pulling a backlog, a node now splits up to 170 such ranges at each step, and not 8 (`261b173`). The story is `one_miss_does_not_hide_among_the_many_of_a_peer`.

Peers used to report how fast they were pulling, so that an Offer could list that much for them. An Offer now only has to start the peer's own comparisons off. So the field is gone from the wire, and nobody can lie in it.
