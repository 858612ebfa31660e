# A node that is offered more than its uplink carries

**Status:** current, but its detectors are superseded by [one-queue](one-queue.md).

- **The problem.** A node whose uplink is too thin for its clients must tell them `busy`, or what it accepts takes minutes to leave. But from inside, that looks like being cut off or being surrounded by attackers, and then it must go on accepting.
- **The choice.** First-hop peers acknowledge each batch with a receipt. If none is prompt even after the node has tried all its peers, it accepts only about as fast as receipts come.
- **The number.** On the first two seeds, p99 fell from the first design's 18 s to 6.4, and with an uplink that stays thin for minutes, the slowest delivery fell from 140 s or more to 30.
  **Later seeds were worse,** at 10 to 18 s, because of [what TCP has already sent](#what-tcp-has-already-sent).

This is the history until [T1](../bugs/closed/T1-thin-uplink-never-busy.md), [T2](../bugs/open/T2-accepted-before-noticing.md) and [T3](../bugs/open/T3-busy-with-an-idle-uplink.md) replaced the test. It was that 192 kB have been sent since the last whole batch whose receipt was prompt, and the oldest of those is 1.5 s old. The code is `flood/first_hop.rs` and `flood/uplink.rs`.

## Three faults that look alike

Three things look alike from inside a node, and need opposite answers. With a thin uplink it must say `busy`. Cut off, it must go
on accepting. Besieged by peers that swallow what it sends, it must find the honest one. A cut is told apart by silence. The other two
differ only in that, in a siege, *some* peer would answer promptly. So the node searches before it concludes.

## What was tried

- **Searching with one peer for each batch.** It took 2 s to try 32, and the node was refusing clients by then: attackers made 9% of its answers `busy`.
- **Waiting until all were tried.** That fixed the siege, and took a thin uplink from 15 to 22 s, since all that is accepted in
  the meantime has to leave too.
- **Each batch in four pieces, to four peers** (chosen). That tries 32 in half a second, with no second copy. But a piece slips
  through the thinnest line, so its receipt hid the bottleneck. Now a piece's receipt ends the search for a peer, and only a whole batch's receipt shows that the uplink is sound.
- **Timing from the last prompt receipt's arrival.** Our own queue lengthens the time that counts as prompt, so the node refused clients after 2.9 s and
  4,100 transactions. Timing from when that batch was *sent* does so after 2,300.
- **A pile of unconfirmed batches as the sign.** Collisions of short IDs leave one too, and made a healthy node `busy`.
- **Refusing all pulls while clients are refused** (`74ea11e`), to keep the line for the first hop. It was no faster, and it was
  wrong: the search over seeds found nodes that got no receipts at all, and kept their payments for ever. **The repair must never
  be switched off**, since it is what makes every other rule safe to get wrong.

**Every lost receipt looks like a thin line.** A peer gave up an announcement while its bodies were still coming, or could not solve
its collisions, and the node went on refusing clients for batches that had long arrived: up to 85% of answers were `busy` in the search over seeds. Now
such an announcement is kept, and an unsolved one is asked for whole. For a while a receipt also cleared all that went before it on that link.
That was wrong: a push overtakes what was only announced, so the window opened on 200 kB that had not left.

**A cut could pass for a thin uplink.** Silence counted as a cut after 1.2 s, and a stall as a thin uplink after 1.5 s. But answers that were already on their way came 0.4 s into a cut, so the stall could win,
and the node was `busy` until the cut ended. A stall is now timed on a clock that advances only when a peer answers, by at most 250 ms each time, and only from a batch whose first peer is still heard.
That ended `busy` in `cut-off-one-way.toml`, and in six of the seven seeds among the search's first 600 that had it.

**Two thin nodes refused each other.** A node with a thin uplink refuses its peers' probes, on the ground that its own find the same differences. [The search](../../docs/simulator.md#the-search-for-bugs) found networks of two and three nodes
in which all believed that of themselves, so nobody compared anything for as long as clients kept retrying. Heals took up to 63 s, and with a `ttl` of 43 s some transactions expired undelivered.
I first blamed the budget for peers' work, which had not been touched. Now a node refuses only while some peer has answered its own probes in the last 2 s (`fc9a6f0`).

**Until T1 was fixed, a node with one peer, or none that it dialled, may never notice.** The clock for a stall runs only while echoes come. A node that dials nobody sends no probes, and a single link's echoes can queue for longer than the 1.2 s that mean a cut.
Either node takes itself for cut off, and goes on accepting. Two nodes with lines of 50 kB/s, each offered more than twice that, never said `busy` in 90 s, and their first second's transactions took over 75 s.

## What TCP has already sent

When a listener's line turns thin, each of its busy links has a whole congestion window in the router's queue. Closing a link takes back only what is still in the socket. In `thin-uplink-half.toml` the rest
is 430 kB, or 7 s of the line, since the simulator's queue drops nothing. The node's own 250 kB come on top. With those packets dropped, as an experiment, p99 was 5 to 6.4 s. We kept the harsher queue, since real routers can be as deep.

Nothing that we tried beats that backlog. These are p99 in `thin-uplink-half.toml` at 8 links, on three to six seeds:

| Change | p99 | Why not |
|---|---|---|
| None | 11 to 14 s | |
| Close every link that was lately given much, and not only the present neighbours (kept) | 11 to 18 s | Downstream peers leave within a second, so their queues had stayed. It gains only if the router drops |
| Send the oldest first, within a window of 24 kB | 11 to 15 s | Under siege it tries three peers in 3 s, and the node stayed `busy` to the end |
| Spread what is owed over all peers, and repeat it after 5 s (`63fa594`) | 10 to 18 s, but 6 s at 32 links, against 11 to 15 | It clogs the links to the upstream peers. In `thin-uplink-long.toml` the others' traffic took 13 to 20 s, against 5 to 8 |
| Neither pull nor serve pulls while the queue drains | 10 to 14 s | No gain for switching the repair off |
| Decide after 1 s and 48 kB, with such a window and no pulls | 8 to 10 s | Peers that give no receipts then make a node `busy`, and they can from 128 kB down |

We had assumed that the node's own submissions set p99. In `thin-uplink.toml` it is mostly the others' traffic, which the node fetches over the same full line.

## The figures

In the sweep, at 8 links and two seeds, p99 to the last node, when the rule was first written. Later seeds were worse, as above.

| | First design | Second |
|---|---|---|
| `thin-uplink` | 18 s | 6.3 to 6.4 s |
| `thin-uplink-half` | 18 s | 7.9 s, and 15 s, which fails |
| `thin-uplink-long`, the slowest | 140 to 160 s | 20 to 30 s |

While its queue drains, the node still gets only about 40% of its line for first copies.
