# How fast to catch up

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. [Windows](windows.md) now set the pace. [Relinking](partitions.md) has its own entry.

- **The problem.** A heal is limited by CPU: 100 nodes that missed half of 90 s make 31 million admissions. A node that fetches its backlog flat out delays new transactions and refuses clients.
- **The choice.** A window on the backlog, which starts small, doubles, and shrinks whenever the flood is 150 ms late.
- **The number.** On 736 real nodes, new transactions took 5.0 s at p99 during a heal. With an earlier form of the window they had taken 11.4 s, on 384 nodes. The heal itself stayed at 21 s.
- **The lesson.** Work that grows with how far behind a node is feeds on itself. And trace a controller before tuning it: this one never reached the floor that I kept lowering.

Simulated, 300 nodes healed 90 s of the peak in 14 s, and 24 real ones healed 40 s in 5.5 s. But 100 real nodes on one machine first took 48 s, at [20 µs for each transaction](cpu.md).
Later a fixed window of 50,000 healed in 17.9 s, with new transactions at 16.1 s and 31% `busy`. Shrinking it when the flood is late (`19e2c12`) gave 20.7 s, 11.9 s and 0.1%.

<a id="the-small-side"></a><a id="ready-too-soon"></a>Two faults of that time are told elsewhere: [the small side of a partition](partitions.md#the-small-side), and [a node that was ready too soon](readiness.md#what-was-wrong).

## A heal that feeds on itself

I took slow heals for a plain want of CPU, since the profile of a small one was flat. In a full one, which took 54 s with 6.8% `busy`, admitting transactions was **a tenth** of the relay thread's time. The rest grew with the backlog:
every probe walked all orphans, every answer sorted thousands of differing ranges, and slices that were still filling were hashed ten times a second. A late flood also made every probe differ, which made the flood later.

    taskset -c 0-15 tidewire-lab testnet scenarios/partition-even.toml --nodes 64 --seed 1 --warm-up 4s --duration 72s \
        --set 'fault.0.at="1s"' --set 'fault.0.lasting="50s"' --data-dir /dev/shm

| One run each | Healed in | New, p99 | `busy` | Bytes for each gained | Fruitless sketch rounds |
|---|---|---|---|---|---|
| `36ae465` | 28.9 s | 14.0 s | 14,517 | 1.130 | 19,400 |
| Running totals of orphans, less sorting, fairer turns in the event loop, and no backlog from upstream peers | 24.2 s | 8.0 s | 0 | 1.089 | 19,600 |
| And no hashing of slices that are filling, and a lower floor for the window | 20.1, 17.0 s | 6.2, 5.3 s | 0 | 1.104, 1.085 | 23,100 |
| And one range at a time among those where only the hashes differ | 17.6 s | 5.5 s | 0 | 1.065 | 13,200 |

At full size the heal took 31.4, 24.9 and 20.0 s before, and 23.7, 17.8 and 16.0 s after (`35c03b8`). The machine grew quieter meanwhile, so that gain is not established.
New transactions did go from 8.9–12.8 s to 3.2–4.8, and `busy` from 1.9–4.5% to none.

- I blamed duplicates on the backlog. A trace showed 96% of them in the flood, from requests that had timed out.
- I merged two counts of orphans that looked redundant. Honest peers then counted more than they offered, and were taken for liars.
- Fetching the newest backlog first overflowed the room for orphans, until it was limited to a quarter of that.
- Yielding still more to the flood, on 640 nodes, took new transactions from 13.8 s to 11.9 and the heal from 15.0 s to 15.9. It was not kept.
- Scattered misses got slower: ten nodes that each returned with 18 s of their own took 14.8 s, from 13.2.
- Only reasoned about: a separate queue for backlogs, which an attacker could fill, and serving fewer peers while late.

## A window that never closed

384 nodes at six to a core healed in 22 s, with new transactions at 11.4 s. I took the window to be at its floor, and twice added pauses between rounds (`8bbcd37`), to no effect.
A trace showed that it grew by 5,000 a second and shrank by two fifths every 0.4 s, which balance between 3,000 and 5,000. It also began each catch-up at 50,000, having grown while idle.

    taskset -c 0-7 tidewire-lab testnet scenarios/fleet-partition.toml --nodes 100 --seed 1 --rate 1800 --duration 88s \
        --set 'fault.0.lasting="60s"' --set 'drain="8s"' --data-dir /dev/shm

| Each pair ran at the same time | tx/s | Healed in | New, p99 | Bytes for each gained | Duplicates |
|---|---|---|---|---|---|
| Before | 1,800 | 18.6 s | 11.4 s | 1.174 | 4.9 B |
| A slow start and pauses | | 18.7 s | 10.2 s | 1.125 | 5.2 B |
| Growth in proportion, shrinking at 200 ms | 2,200 | 13.6 s | 3.7 s | 1.044 | 0.15 B |
| The same at 100 ms, growing slower and closing further | | 15.6 s | 2.9 s | 1.045 | 0.15 B |
| Before, on a much slower machine | 2,200 | never | never | 1.230 | 16 B |
| **In proportion, at 150 ms** | | never | never | 1.286 | 16 B |
| Before, on a slow machine | 2,200 | 30.4 s | 19.6 s | 1.214 | |
| With two round trips of slack (`22115c0`) | | 27.4 s | 8.8 s | 1.124 | |

No window helps where the flood alone fills the cores. The better evidence is the 736 nodes above, whose worst node received 1.06 bytes for each gained, from 1.12, though that build had a profile-guided compiler too.
The price was paid where there is room: two simulated heals went from 14.0 s to 16.8 and from 17.1 to 18.6. Over real TCP 100 nodes took 25.6 s at the median, from 18, and 21.0 s with the slack.

## The tail of a heal

The bulk of a backlog was in after 15.5 s at the median node and 19.8 at the slowest, and up to 280 more took another 5 to 7 s, to end at 24.7 s (`152db60`). Most were children, which I infer that the serving peer
still held as orphans. Some 180 [late stamps](wrong-clocks.md) in each second, from clients that retried, hid them from the counts.
Five remedies were simulated on 30 nodes, with a 45 s partition and half the clients' clocks wrong. **None helped.**

| | Healed in, seeds 2 to 4, s |
|---|---|
| As it was | 22.5, 21.9, 18.1 |
| A: fetching a range's backlog does not count as having searched it | 23.1, 21.4, 21.9 |
| A, and B: the ranges likeliest to hide something go first | 22.2, 22.5, 17.9 |
| C: a peer serves no backlog from a second that it is still filling | 22.8, 21.4, 21.6 |
| A, B and C | 22.8, 21.9, 18.8 |
| A and B, with three such ranges at a time | 23.2, 22.7, 19.4 |

That model may have a tail of another kind. But late stamps do matter in it: 60 nodes healed 90 s in 13.7 and 13.3 s without them, and in 21.7 and 18.9 with.
