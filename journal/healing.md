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

`tidewire-lab sim scenarios/default.toml --seed N`, p99 to the last node of the same side, in seconds:

| | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Judging feeds by comparison and by silence (`451735f`) | 3.8 | 9.1 | **10.2** | 5.3 |
| And asking a feed that pauses whether it is there; preferring a successor heard from since; probing faster after catching up; a settling delay from the 90th percentile, not the 99th | 3.5 | 5.2 | **10.3** | 4.4 |
| And closing a link after 3 s of silence once it has left that question unanswered (`5d39c90`) | 3.5 | 4.6 | 4.1 | 3.8 |

I had guessed that seed 3 was a closed ring of feeds. Only the last step moved it, which points to a side that had no
links across *itself* until dead ones timed out and were replaced.

### The small side

`partition-uneven.toml` at 8 links, on real machines, healed in time but broke **meanwhile**: at the *start* of the partition, the
tenth that takes all the load needed 10.6 s at p99 to reach itself. Nine in ten of its links are dead there, and so are nine in ten of its dials.
Simulated with 20 s of it at 700 tx/s, the slowest transaction of seeds 1 to 12 took:

| | Mean, s | Worst |
|---|---|---|
| Before | 8.9 | 13.1 |
| A node that gets no answer at all to a roll call gives its links up after 3 s, and with none left makes 32 dials at once | 8.6 | 12.5 |
| **The same once three in four are absent, and once it has lost twice as many as it has** | 7.8 | 10.5 |

I had guessed at nodes with no link at all. The second step moved it, which points to islands: two listeners with a few nodes each, all
content with their one live link. What is left is a dial that hangs for 2.5 s, and a probe, a survey and a trade for each hop.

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

## A heal that feeds on itself

For a long time I took the slow heals for a plain want of CPU, since the profile of a small heal was flat. That was half
wrong. A profile of the full one (`partition-even.toml` at `36ae465`, with a fifth of the machine taken by other work) showed
taking transactions in to be **a tenth** of the relay thread's time. It healed in 54 s, with 6.8% `busy`. The rest was work
that goes by the clock or by how far behind the node is, and so grows as the node gets less of a core:

- Every probe, and every tick twice over, walked all parked children.
- Every piece of news had thousands of leads copied and sorted.
- Ten times a second, slices that were still filling were read, sorted and hashed, for a digest that could match nobody's.
- The driver took one client's request for each turn of all links, and one message from each link. A backlog's parcel is a
  hundred times the work of the flood's, so clients waited 0.9 s and were refused, and feeds fell behind.
- A late flood makes every probe differ, which starts trades that find nothing, which makes the flood later.

One run of each, on 16 cores with other work on the rest. I watched the counters more than the times, which are noisy.

```sh
taskset -c 0-15 tidewire-lab testnet scenarios/partition-even.toml --nodes 64 --seed 1 --warm-up 4s --duration 72s \
    --set 'fault.0.at="1s"' --set 'fault.0.lasting="50s"' --data-dir /dev/shm
```

| | Healed in | Fresh, p99 | `busy` | Bytes for each gained | Fruitless trades |
|---|---|---|---|---|---|
| `36ae465` | 28.9 s | 14.0 s | 14,517 | 1.130 | 19,400 |
| Running accounts of the parked; a rest between weighings of leads; two parcels of backlog at a time, and many requests, in a turn; no backlog from a feed | 24.2 s | 8.0 s | 0 | 1.089 | 19,600 |
| And no digest of what is filling; a window that shrinks to one trade, not 8,000 | 20.1, 17.0 s | 6.2, 5.3 s | 0 | 1.104, 1.085 | 23,100 |
| And one doubtful exchange at a time during a catch-up | 17.6 s | 5.5 s | 0 | 1.065 | 13,200 |

At full size on a quiet machine, alternating, the even partition healed in 31.4, 24.9 and 20.0 s before (`36ae465`), and in 23.7, 17.8 and 16.0 s after (`35c03b8`).
The machine grew quieter as it went on and the new code always ran second, so that does not establish the gain in time. Fresh transactions
went from 8.9–12.8 s to 3.2–4.8 at p99, and `busy` from 1.9–4.5% to none.

What is left is flat indeed: about 11 µs for each transaction on these cores, of which the test network takes a fifth.

- **A wrong guess.** I blamed the duplicate bodies on backlogs being taken from late servers. A trace showed 96% of them in the live
  lane, where requests that were merely slow had been given up. They fell as the flood became prompt.
- **A tidying that was wrong.** Two counts of parked children differ by those whose parents were asked for, and I merged them.
  A peer that counts such a child then has "more", offers nothing, and is doubted as a liar. They are two again, with the reason.
- **The newest backlog went first until half the room to park was gone**, and what was on its way then overflowed it. A story of one
  long chain caught that as soon as the order changed. Now it goes first only up to a quarter.
- **Giving way still further did little.** With 640 nodes at five to a core and 6,000 tx/s, fresh transactions took 13.8 s at p99 in a heal. With half the
  lateness allowed, a window that grows by doubling, and pauses between trades, they took 11.9 s, and the heal 15.9 s for 15.0. Those are single runs, some
  commits apart, on machines that were three quarters busy before the heal began. It was not kept, nor committed.
- **Only reasoned about:** reading backlogs ahead into a queue of their own, so that they never hold up a link. That costs
  memory that an attacker can fill. And serving fewer peers while the node's own flood is late.
- **Scattered misses spread slowly, and now a little more so.** When ten single nodes return with 18 s of their own transactions each, no
  slice differs by much, and each hop takes a probe, a survey and a trade. Simulated at 8 links, that took 13.2 s before and 14.8 after (one seed).

## A window that never closed

384 nodes at six to a core healed 90 s of 2,500 tx/s in 22 s, but fresh transactions took 11.4 s at p99 and the worst node received 1.12 bytes for each gained. One machine can do the same:

```sh
taskset -c 0-7 tidewire-lab testnet scenarios/fleet-partition.toml --nodes 100 --seed 1 --rate 1800 --duration 88s \
    --set 'fault.0.lasting="60s"' --set 'drain="8s"' --data-dir /dev/shm
```

I took the window to be at its least and still too large, and added pauses between trades for the second time (`8bbcd37`). It did next to nothing, for the second time. A trace then showed
the window at 6,000 while the feeds were 300 ms late. It grew by 5,000 a second and shrank by two fifths every 0.4 s, and those balance between 3,000 and 5,000. **It had never reached the one
trade that the table above credits it with.** It also began every catch-up at 50,000, having grown while idle.

Now it starts at 2,000 and doubles, and after a shrinking it grows in proportion. Its least is three quarters of a second of the flood. Each pair of rows ran at the same time; the
machine's speed changed a great deal from one pair to the next.

| | tx/s | Healed in | Fresh, p99 | Bytes for each gained | Duplicates |
|---|---|---|---|---|---|
| Before | 1,800 | 18.6 s | 11.4 s | 1.174 | 4.9 B |
| A slow start and pauses | | 18.7 s | 10.2 s | 1.125 | 5.2 B |
| In proportion, shrinking at 200 ms | 2,200 | 13.6 s | 3.7 s | 1.044 | 0.15 B |
| The same at 100 ms, growing slower and closing further | | 15.6 s | 2.9 s | 1.045 | 0.15 B |
| Before | 2,200 | never | never | 1.230 | 16 B |
| **In proportion, at 150 ms** | | never | never | 1.286 | 16 B |

In the last pair each transaction took 40% more CPU than in the one before, the test network ran 200 ms late, and neither healed before the run ended. So these pairs do not establish the gain by themselves, and no
window helps where the flood alone fills the cores. Separate machines showed it better: 736 nodes, nearly as densely packed as the 384, healed the same partition in 21 s with fresh transactions at 5.0 s and 1.06 bytes
for each gained. That build was also guided by a profile.

The price is paid where there is room: simulated at full size, `partition-even-capped` at 32 links went from 14.0 s to 16.8, and `partition-uneven-capped` at 8 from 17.1 to 18.6.

Real TCP then showed it to be too meek. On the acceptance rig, 100 nodes healed 90 s of the peak in 25.6 s at the median, with cores to spare, where they had taken 18. My reading is that a parcel of the flood often
needs a second round trip there, which the test network's wires never do. With two allowed (`22115c0`), and the least raised from 4,000 to 5,250 at the peak, the median was 21.0 s with the cores full. In one more pair of the command above, at 2,200 tx/s
on a slow machine, that version against the old window healed in 27.4 s for 30.4, with fresh transactions at 8.8 s for 19.6 and 1.124 bytes for each gained for 1.214. So the gain is kept, and `storm` still broken there.

The same trace bears on why the rig's last node trails by 13 s. The backlog was in by 22 s. Its clients then resubmitted children with stamps a minute old until 29 s, and latecomers like those hide single misses. The last few were found at 34 s, when the last
latecomer was no longer held back. Whether those few were of the backlog I did not establish: the rig dates an admission by the next one that it samples, or else by the end of the run.

## The tail of a heal

Those last few were of the backlog. With a copy of the rig that dates every entry, at `152db60`, the bulk of the backlog was in after 15.5 s at the median node and 19.8 at the slowest. A last few, up to 280, took 5 to 7 s more. The true end was
24.7 s, which the rig dates 27.8.

Most of those few are children from the start of a beat. So I infer that the peer which served that beat still lacked the one before, and had them parked. A count would show the rest at once, but each beat has some 180 latecomers
by then, from clients that try their orphans again. Those hide the gap, and leave it to the sweep of doubtful leads.

Five remedies were tried in the simulator, with switches that were not committed: 30 nodes, 10 links, a 45 s partition, and half the clients' clocks wrong to supply the latecomers. **None helped.**

| | Healed in, seeds 2 to 4, s |
|---|---|
| As it is | 22.5, 21.9, 18.1 |
| A: a backlog's trade does not count as a search of its beat | 23.1, 21.4, 21.9 |
| A, and B: the gaps that are likeliest to hide something go first | 22.2, 22.5, 17.9 |
| C: a peer serves no backlog from a beat that it is still putting together | 22.8, 21.4, 21.6 |
| A, B and C | 22.8, 21.9, 18.8 |
| A and B, with three doubtful exchanges at a time | 23.2, 22.7, 19.4 |

That does not refute them. Wrong clocks spread latecomers over all beats for good, where the rig's come in one wave, so the model may have a tail of another kind. They were not compared on the rig.
The latecomers do matter in the model: 60 nodes heal 90 s in 13.7 and 13.3 s without them, and in 21.7 and 18.9 with.
