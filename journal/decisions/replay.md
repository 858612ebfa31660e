# A backlog comes from a peer's log

**Status:** current. It replaces [the stream](stream.md). The rules head `replay/mod.rs`, and [the protocol](../../docs/protocol.md#replaying-a-log) has the messages.

- **The problem.** The stream fetched by stamp from several peers. That made holes, orphans and a wait at every hop, and three rounds of rules had not cured it. Eighty real nodes on 16 cores took 32 to 69 s to heal a cut of 90 s.
- **The choice.** A peer's log already has parents first. A node follows it with a cursor, admits in the order of asking, and serves its own followers as its log grows.
- **The numbers.** A trial of this design took 16 to 28 s on those 80 nodes. What is built differs from the trial, and [takes 29 to 40 s](#beside-the-stream), where the stream took 32 to 56 in the same runs.

## The trial

These figures are the trial's, on `v0.2.1`. It had met no liar, thin line, cap, expiry, damage or test suite.

| 80 real nodes, 16 cores, three seeds | The stream | The trial |
|---|---|---|
| `wallets-partition`: heal | 40, 32, 50 s | 20, 16, 24 s |
| `partition-uneven-capped`: heal | 69, 60, 65 s | 24, 21, 28 s |
| Delivery at p99, in both | 6 to 20 s | 1.8 to 4.2 s |

| 40 real nodes, 8 cores, one seed | Heal, s | Bytes for each gained |
|---|---|---|
| Wallets, the stream | 35.4 | 1.24 |
| Wallets, the trial | 24.3 | 1.08 |
| … with the ordinary orphanage in place of its own | 26.6 | 1.48 |
| … without four savings: one hash, one look-up, rows in memory, larger batches | 33.1, disturbed | 1.15 |
| … always with a competing supplier | 29.0 | |
| Three sides: the stream; the trial | 45.7; 28.5 | 1.06; 1.08 |

## What was changed, and why

| The trial | Now | Why |
|---|---|---|
| Every landmark, on each new link | A sample of 128, after a comparison differs | A pool of two hours has 100,000. The sample is densest at its ends, and the node keeps no landmarks of its own |
| A get walks the log again | The peer remembers three lists | Expiry or damage between the two would shift every bit |
| Tags under the node's naming salt | Under a salt for each replay | Every peer knows the first, and 40 bits collide after a million tries |
| A failure starts anew from the landmarks | Each lane goes back to its last safe position | A coarse sample would have it list millions again |
| No comparisons meanwhile | A peer's claims wait for its own lane, or while its own landmarks arrive | False landmarks stopped all comparisons |
| Three places, whoever holds them | A node insists after 2 s, and a short uplink has one place | Strangers could hold them, and a sole holder sent three copies |
| A window of at least 5,000 | The stream's window, in bytes, which lists open too | A thin line |
| Lanes for live stamps, and 96 MB for children without quotas | The flood, the pulls and the orphanage, as before | Strangers could hold that memory. **Neither was built and measured,** so the trial's 2 s for new payments is not claimed |
| The sender does not hash, and the receiver does not look up | Both do | Damage is never served, and nothing is admitted twice |
| Not along circuits, and oldest first | Along circuits too, and the last half minute first | A node that copied ten million held that after 22 s, where the stream took 1.4 |

## Wrong guesses

- **"A replay that brings 200 a second may hold all pulls, for 20 s at a time."** A stranger with 20 kB/s of old junk then kept all of an honest backlog out for 30 s. Now a hold is judged for each peer, by what it relieves.
- **"Pulls and lanes will seldom meet."** On 1 Mbit/s they fetched half of a backlog twice, and took 35 s for 21. Each now keeps out of the slices that the other has asked for.
  A lane that only waited then never got a turn, so its own peer's pulls wait for its first 3 s.
- **"Take the link's shortest round trip for the window."** A node that waits 200 ms for a processor then never opened it, and fetched 1,000 a second. It is used only where backlogs cross, as in the stream.
- **"Landmarks find a peer that is fetching the same backlog."** At 700 a second that takes seconds for each hop, and meanwhile all pull from the sole holder. A simulated heal took 31 s for the stream's 23. Such a peer now adds its newest transaction to its sample.
- **"Orphans show that a lane delivers."** Descendants of a lost parent opened a window of 12 MB, and came six times.
- **"Few transactions need no replay."** 660 of 4 kB have one landmark or none, and pulls took 33 s where the stream took 29. Pulls that bring much now start a lane by themselves.
- **"Fewer landmarks cost nothing."** A backlog may begin 12 s before its first, so a hold that began there let pulls run ahead of the lane for good.
- **"A lane that delivers may hold its peer's claims."** Where pulls stood in for the flood, lanes found 100 a second of their misses for ever, and a simulated heal took 45 s for the stream's 20.
  After 8 s, a replay that has little left and brings under 30% of a fast repair now holds nothing. That heal takes 11 s.

## What it costs

- **A descendant of the backlog waits for all of it.** A log cannot be asked for one wallet's chain. In the trial that wait rose from 5.7 to 18.7 s, and in a simulated heal with an eighth of a core from 8 to 23 s.
  The same holds at an empty node for a payment whose parent is over half a minute old. The stream asked for those parents by name.
- **Six bytes for each transaction listed,** and a lane begins about 6,000 before the first that it lacks.
- **One connection for each lane,** where the stream had four from the start. That matters on a path that loses packets.
- **A backlog under about 2,000,** and any from a peer of 0.2.1, comes by ordinary pulls.
- **Memory:** 15 MB for followers' lists, 20 MB of tags, and up to 32 MB of bodies that wait for their turn.
- **More code,** not less: the stream had 1,900 lines.

## What is built, measured

These are single runs on a machine that was overloaded, of early forms that lacked many of the cures above.

| | The stream | The replay |
|---|---|---|
| Simulated, 32 nodes with chains and a fifth of a core: heal; bytes for each gained | 16.5 s; 1.19 | 16.7 s; 1.15 |
| Simulated, an eighth of a core: heal; new payments | 29.4 s; 4.5 s | 26.7 s; 2.8 s |
| Real, one node copies ten million from one peer | 418,000 a second | 469,000 |
| Real, 18 nodes with chains on four cores | 50 s | 52 s |
| Real, 10 nodes, of which two die and two trickle: heal; p99; `busy` | 22.1 s; 4.7 s; 0.03% | 17.7 s; **8.9 s; 3.8%** |
| … again, with the replay as it landed | 21.6 s; **9.9 s; 5.5%** | 14.6 s; 7.0 s; **2.7%** |
| Real, 10 nodes with chains, of which one is wiped: heal; p99 | 5.8 s; 0.7 s | 7.3 s; 2.6 s |
| Real TCP, 8 nodes, a cut of 45 s: the last node | 10.0 s | 5.5 s |
| … with 1% of packets lost | 15.9 and 17.5 s | **22.8 s,** then 19.0, and 22.3 as it landed |

**The switch does not reach the trial's figures.** These are 80 real nodes on 16 quiet cores, one run each with seed 7101. `56f5dd59` is the switch shortly before it landed. The stream was not run beside them.

| | The trial | `56f5dd59` | Pulls, in each |
|---|---|---|---|
| Wallets: heal; p99 | 23.1 s; 2.7 s | 30.1 s; 6.7 s | 9,900; 91,000 |
| Uneven and capped: heal; copies | 25.5 s; 1.07 | **39.1 s; 1.14** | 433; 70,000 |
| Fleet: heal | 15.4 s | 23.4 s | 1,500; 41,000 |

**The next two readings were wrong,** since the trial counted other things: see [the timelines](replay-timeline.md).
So comparisons and pulls go on beside the replay, and live descendants pass through the orphanage: 4.9 million, against 66,000.
A trace of 16 starved nodes showed that the four savings are not the cause. Waiting for a processor passed for a queue, so windows shrank to 12 to 60 kB, and 121 of 219 lanes were refused as if the uplink were short.
Nodes also asked each other for landmarks without end, which `f74eb554` stops.

## Looking for the gap to the trial

Commit `844ac7f3` has four switches, each an upper bound on one cure. It is in the history, and none is in the product. The runs are as above: 80 real nodes, 16 quiet cores, seed 7101, one each.

| Switches | Uneven and capped: heal; pulls; copies | Wallets: heal; pulls |
|---|---|---|
| None | 39.8 s; 68,000; 1.13, and 0.65% `busy` | |
| `hold`: no comparing or pulling of history beside a large backlog | **46.0 s;** 39,000; 1.08 | **23.5 s;** 63,000 |
| `floor, places`: the trial's window of 2 MB, and three places always | 36.7 s; 75,000; 1.12 | |
| All, and `urgent`: no pulls of live stamps either | 35.5 s; 49,000 | 39.1 s; 42,000 |

**A wrong guess:** that the comparisons beside the replay are the whole gap. Holding them reached the trial's time with wallets, and made the uneven heal later. With every switch on there were still a hundred times the trial's pulls,
so some nodes get their backlog without a replay, or something else pulls. Count them by node and by cause first. The trial's lanes for live stamps and its room for waiting children are still untried.

Two runs side by side, on 16 of 32 virtual cores each, took 35 to 49 s with an earlier form. Such cores are probably not independent, so run one heal at a time.

## Beside the stream

Four pairs of runs of `af9f8042` and 0.2.1, in turn, on those 80 nodes. **With chains the replay as built is no faster:** 29.1, 36.0 and 34.8 s against 36.3, 33.4 and 32.2. It kept the limit on delivery in three runs of three, against one.
The uneven heal took 40.0 s against 55.9, with more `busy`: 2.2% against 0.44. Seeds differ by 7 s, so the single runs above do not rank the switches.
