# Partitions: noticing one, and meeting again after it

## Meeting again

Three traps were known beforehand, and the first version had an answer to each: a link silent for 10 s is dead; lost peers
are dialled again almost without pause and displace their stand-ins; and listeners remember whom they lost. One number,
the date at which a peer was first linked, decides who makes way at both ends. Two cases were missed:

- **Nodes that start during a partition** have lost nobody. Once full, they never dialled across. Now two addresses that
  did not answer count as lost (`22465e1`). This was found by reading.
- **A node that restarts where slots are scarce** found its own taken, for good. A full listener now lets a stranger
  displace one of its junior half every 10 s (`24abe54`). The search for bugs found this.

## Noticing

The heal worked from the start. The *beginning* of a partition did not: a quarter of the nodes lose both feeds at once. A
feed was judged by comparison with the other, so then there was nothing to compare with, and in light traffic silence
means nothing for 7 s. The replacement was as likely as not to be across the cut too.

`tidewire sim scenarios/default.toml --seed N`, p99 to the last node of the same side, in seconds:

| | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Judging feeds by comparison and by silence (`451735f`) | 3.8 | 9.1 | **10.2** | 5.3 |
| And asking a feed that pauses whether it is there; preferring a successor heard from since; probing faster after catching up; a settling delay from the 90th percentile, not the 99th | 3.5 | 5.2 | **10.3** | 4.4 |
| And closing a link after 3 s of silence once it has left that question unanswered (`5d39c90`) | 3.5 | 4.6 | 4.1 | 3.8 |

I had guessed that seed 3 was a closed ring of feeds. Only the last step moved it, which points to a side that had no
links across *itself* until dead ones timed out and were replaced.

## Catching up is limited by CPU

Simulated, 300 nodes heal 90 s of the peak in 14 s, and 24 real ones heal 40 s of it in 5.5 s. But the first run of 100
real nodes on one machine took 48 s, with every core busy: that heal is 31 million admissions, and a node then cost 20 µs
for each. See [cpu](cpu.md).

That also showed that the lanes protect live traffic only on the wire. With a fixed window of 50,000 transactions, 100
real nodes (`partition-even.toml`) healed in 17.9 s, but fresh transactions took 16.1 s at p99 and 31% of answers were
`busy`. The window now shrinks when the feeds are 200 ms late, whatever the reason (`19e2c12`): 20.7 s, 11.9 s and 0.1%.
Those are single runs on a saturated machine, and the second still misses both limits by a little.

## Ready too soon

The first full run of `churn.toml` broke `ready` four times in 250 faults; the first time, a restarted node said that it was ready
while it lacked 21 transactions. It waited 2 s after its first link before it believed any probe, and that had happened to be
longer than its peers' settling delay. When [the delay grew](cpu.md#the-second-round), their probes no longer covered the last second
that it had missed. Now a probe counts only if its own bounds reach the moment of the node's return, and a link's first probes
come a second apart so that an idle network does not keep it waiting.
