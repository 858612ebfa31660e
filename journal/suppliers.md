# Who describes a backlog, and how much of it

- **The problem.** The second design healed a partition more slowly than the first. A quarter of a healing node's processor time went into comparing: it was told of each slice of its backlog 75 times, and pulled it once.
- **The choice.** A comparison describes as many *slices* as the node has lately pulled in two seconds, and the peer that delivers most is compared with again first.
- **The number.** Forty real nodes with full cores healed a 40 s partition in 11 to 12 s in place of 20.

## How we knew

`perf` on 40 real nodes with 32 links, which shared 12 cores at 7,000 tx/s. No function had over 2.4%, so a flat profile said nothing. Summed by caller, describing, comparing, storing and ageing
peers' fingerprints of slices came to 24%. The bytes of fingerprints then gave the 75.

The cause was one line. A comparison followed the ranges that differed until their *counts* differed by two seconds of pulling. But the two sides of an even partition count nearly the same and share nothing,
so the limit was never reached, and every comparison described the whole backlog. Counts cannot say how much a range holds for us. What can be measured is how fast pulls work through slices.

## The options

Simulated, on one seed, with 90 nodes and 32 links (40 and 8 for the last column) at 1,000 tx/s. Each row adds to the one above. The simulator had charged nothing for salting an ID, which is why it had not shown the problem. It now charges 7 ns.

| | Even, short of CPU: heal; IDs salted | A tenth hold everything | With wrong clocks |
|---|---|---|---|
| Follow until the counts differ by enough (`ea2d123`) | 13.2 s; 926 million | 7.6 s | 8.2 s |
| Follow so many slices, from where that peer last delivered (`3eae300`) | 11.5 s; 538 million | 10.6 s | |
| Only a peer that is delivering describes more than a second (`39e123f`) | 10.9 s; 320 million | 13.5 s | |
| Compare again with the best of those, and not with each in turn (`4cbc74b`) | 10.3 s; 290 million | 9.4 s | |
| Any peer describes two seconds' worth (`d4f77a7`) | 10.2 s | 8.2 s | 23.6 s |
| **No place is kept for each peer: the node remembers where it has pulled** (`41c9ee3`, and [the next step](yielding.md)) | 11.8 s | 8.2 s | 10.7 s |

The real runs were single, on a machine with other work: 19.7 s with the first row, 10.7 s with the second, and 12.2 s with `a6a4d5a`. [The results](../docs/results.md) have the full size.

## What failed

- **Taking turns among the peers that deliver.** A node with twenty suppliers was three times as slow as one with two. Each had a turn every five seconds, so its window had closed again.
- **Letting only those describe much.** A node then kept one supplier for good. The single second that any other described had been pulled by the time that the answer came, so no other could ever deliver.
- **A place for each peer to resume from.** Clients with wrong clocks put transactions 90 s ahead. One pull there moved the place past everything else, and the node sat idle with 1,200 orphans.

A peer with *fewer* in a range is either across the partition, or on our side and behind us. The node tells them apart by whether it has just pulled there itself. That can be wrong, so the oldest few
ranges with a plain surplus are always followed too, and comparisons by hash draw others at random.

Peers used to report how fast they were pulling, so that as much could be offered to them. An offer now only has to start a peer off, and the field is gone, with the lie that it allowed.
