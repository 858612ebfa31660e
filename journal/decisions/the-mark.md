# Comparing only what the flood has finished

**Status:** current. It replaces [permits in a crowd](crowds.md), and the first rule of [a late flood](late-flood.md).

- **The problem.** Short processors tipped a network with 32 links into a state that it did not leave ([T180](../bugs/open/T180-starved-machines-stop-answers.md)). On four cores, 100 nodes at 2,000 tx/s answered 91% `busy` after half of them had paused for 3 s.
- **The choice.** Each node tells a *mark*, up to which its flood has finished, and a link compares only below both ends' marks. Links to late peers share two *seats* in each direction. The rest get *terse* probes, whose answers are recorded and not followed up. [The protocol](../../docs/protocol.md#a-late-flood) has the rules.
- **The number.** That run now completes, with 3 to 5% `busy` and 5.5 to 8.2 s at p99. The aim of 0.1% `busy` is missed there.
- **The misses.** [The final code collapses again on weaker cores](../bugs/open/T1021-full-cores-collapse-after-a-restart.md). [A node that cannot carry its links](#a-slow-node) still stops others' 404s, and [an idle node](#ticks) costs what it did. Where lines and not processors are the limit, [a surge ends later](../bugs/open/T830-mild-surge-resumes-later.md). And [the simulation with a fifth less time](../bugs/open/T180-starved-machines-stop-answers.md#the-collapse-at-32-links) is no better, and mostly worse.

## Why it tipped

A trial on `274c38e1` took the parts out one at a time, on 100 real nodes and six cores. These are its figures, for a pause of half, and all but the first two rows are single runs.

| The trial | p99, s | `busy`, % | Overhead, B |
|---|---|---|---|
| Unchanged, six runs | Never | 4 to 53 | 21 to 49 |
| A mark, seats, and words that ride on probes | 3.2, 3.3, 2.5 | 0.29, 0.26, 0 | 10.1, 9.6, 10.1 |
| An earlier form of that, without the mark | 11.5 | 2.2 | 17.5 |
| Without seats | 9.3 | 0.83 | 14.9 |
| Without riding | 5.1 | 1.7 | 9.9 |
| With riding alone | Never | 80 | 167 |
| Unchanged, with readiness stubbed out and no repair | 2.2 | 0 | 7.0 |

So the flood alone gets over the pause. What keeps it late is the state that comparisons leave: parts, parities, claims and names, on every link, for transactions that are about to arrive.
The trial also found that seats for all links break the bound under siege, in 11 runs of 12, and that stamps alone must not move the mark: that took a siege to 25 s.

## What differs from the trial

| The trial | Now | Why |
|---|---|---|
| A byte in each probe and echo | A message of its own, sent ahead of those when it changes | It costs nothing in calm, and 0.2.1 skips it |
| Lateness needs the node's own missed deadlines, or a heavy flood | Or its answers queue, and every outbound peer says that it is late too | Simulated processors keep their deadlines however loaded they are, and so does a node behind a full tunnel. The crowded simulation took 20 s at p99 in the trial, and takes 4.8 |
| A terse probe gets "same" or nothing | "Same" or one fingerprint | See [the wrong guesses](#wrong-guesses). Its count also says who should have the next seat |
| Whoever is probed while a seat is free gets it | Links that differ wait in line. Those that have more go first | A holder among 80 diallers would have waited for minutes |
| Probes slow down if all peers are late | A late peer gets a third of the probes | That also spares one slow node among prompt ones |
| Any flood can be late | Only a busy one | A light flood is cheap to compare, and most stories keep their timing |
| All words ride | What withholds more still leaves at once | A doubt that is late could let a peer deny |

## Real nodes

These are 100 nodes at 2,000 tx/s, built with thin LTO. Each row is one run on a busy machine, and the nodes still answered by debts and had [the lane up to the present](heal-tail.md). Five seeds on a quiet machine are still to be run.

    taskset -c 0-3 tidewire-lab testnet scenarios/peak.toml --nodes 100 --rate 2000 --duration 35s --outbound 32 --seed 31
        --set 'drain="15s"' --set 'fault=[{kind="pause",at="15s",lasting="3s",share=0.5}]'

| Fault | Cores | Links | Seed | Code | p99, s | `busy`, % | Overhead, B | Not ready at the end |
|---|---|---|---|---|---|---|---|---|
| Half pause | 4 | 32 | 1 | `7fa8e656` | Never | 91 | 50.6 | |
| | 4 | 32 | 1 | The mark's first form | 5.5 | 3.4 | 9.7 | 18 |
| | 4 | 32 | 31 | `7fa8e656` | Never | 89 | 26.2 | |
| | 4 | 32 | 31 | The mark | 8.2 | 4.5 | 13.0 | 2 |
| | 6 | 32 | 1 | `7fa8e656` | 4.0 | 0.02 | 14.0 | |
| | 6 | 32 | 31 | The mark | 2.3 | 0 | 9.2 | 0 |
| | 6 | 8 | 31 | The mark | 2.4 | 0.28 | 8.2 | 0 |
| | 5 | 32 | 4 | The mark, with a third of the nodes on 0.2.1 | 9.5 | 0.89 | 14.7 | |
| A tenth restart | 6 | 32 | 3 | The mark | 1.2 | 0 | 9.2 | 0 |
| | 6 | 8 | 3 | The mark | 1.3 | 0 | 7.4 | 0 |

From 8 links to 32, overhead grows by 24% at listeners and by 29% at nodes that only dial amid restarts. Amid the pause it grows by 5% and **33%**. The limit is 30.

## Each change by itself

| Change | Without | With | Method |
|---|---|---|---|
| The mark and seats, in their first form | Never, 91% `busy`, 50.6 B | 5.5 s, 3.4%, 9.7 B | Pause on four cores of a busy machine, one run each |
| Reports ride on echoes, and outlines beyond the mark start no replay | 14.8 s, 0.82%, 14.1 B | 4.7 s, 0.06%, 9.1 B | The same on five cores, with dev builds. Reports fell from 3,000 a second to 800, and the repair brought 1,400 in place of 41,000. The two were not run apart |
| They ride only at a node that is short of processor time | Clients resume after 12 s | 9 s | The simulated fivefold surge on 32 links, where lines are the limit. Reports steer admission there, and packets cost nothing |
| A heavy flood's window is not widened | 55,000, 38,000 and 23,000 announced again | 11,000, 6,000 and 10,000 | `a_heavy_flood_that_is_seconds_late…` on seeds 1 to 3. A wider window only deepened the queues |
| With 16 outbound links or fewer, only a heavy flood or missed deadlines make a node late | Clients resume after 8, 10 and 16 s, and never. p99 up to 12.8 s | 3 to 7 s, as before the mark. p99 up to 6.5 s | `overload-mild-surge.toml` on 24 nodes with 8 links, at 250 tx/s of 1,600 B, on seeds 21 to 24. Lines are the limit. A node stood 6 s behind and never gave the flood up. No test had shown it. [32 links still suffer](../bugs/open/T830-mild-surge-resumes-later.md) |
| A mark without a cause counts only between two late nodes | A payment is late 7.8 s into the siege | It is not, until 12.7 s | `…the_attackers_stage_a_crowd_by_answering_late`. The attackers were all the honest peer's outbound links |
| After two pulls of a slice have stalled, only a peer that has delivered holds others up | Late at 12.7 s | Never late | The same. Each of 31 untried attackers had been given half a second in turn |
| A peer's samples are looked up among the keys that are at hand | 45.5 s at p99 | 9.4 s | `clients_that_keep_trying…` on seed 9, with gaps. One listener spent 84% of its core going through a slice for each sample. Real nodes have an index, and were not measured |

In the simulated fivefold surge on 32 links, overhead fell from 56 and 63 B to 30 and 37, and pulls to a fifth. Delivery at p99 rose from 16.6 and 18.6 s to 17.4 and 19.1, and at the median from 5 s to 8. Those are seeds 1001 and 1002.

## Where the time goes

These are the first and third runs of [the next section](#a-slow-node). In the third, 14 nodes have 1.7% of a core each. Other work shared the cores, which were over 90% busy, so the times are those of a full machine.

| | Calm | With slow nodes |
|---|---|---|
| A payment reaches half, 90% and the last node | 145, 211 and 249 ms | 110 ms, 169 ms and 28 s |
| Hops, to half of them | 3.2 | 3.3 |
| The cores compute; are in the kernel; wait for the disk | 91%; 8%; 0 | 86%; 8%; 0 |
| A relay runs; is queued for a core | 2.4%; 8.4% | 3.5%; 25% |
| That, where the last node is | 2.5%; 3.7% | 2.0%; 73% |

On loopback nothing is spent travelling, so all of a payment's time is spent in nodes and their queues. The limit is the processors: 98 nodes at 2,000 tx/s on seven cores have 36 µs for each admission, and the nodes take 17.5.
The last were last because they waited for a core. Their machine had 4.6 MB unread in its sockets, where the others had 30 kB. So the cure for them is less to do.

## A slow node

These are 98 real nodes at 2,000 tx/s on seven cores of a busy machine, one run each. Fourteen share a core of which a part is stolen, and five of them listen. Each node is asked for an absent ID and a digest every 5 s.

    tidewire-lab fleet local scenarios/fleet-twenty-thousand.toml --nodes 98 --rate 2000 --seed 1 --stolen 0,0,0,0,0,0,62
        --set network.listening=0.4 --set 'load.reads_every="5s"' --set 'fault=[]' --set 'drain="8s"'

| A slow node's share of a core | The others' lag | `busy` | 404s; digests answered | p99 to all |
|---|---|---|---|---|
| 3.9% | 0.3 s | 0 | 100%; 100% | 0.5 s |
| 2.7% | 0.3 s | 0 | 100%; 100% | 0.6 s |
| 1.7% | 0.2 s | 0 | **17%; 19%** | Never |
| That, if a slow listener closes half of its inbound links each second | 0.2 s | 0 | 4%; 7% | 33 s |
| That, if no question is forwarded to a peer whose mark is firm | 0.2 s | 0 | 51%; 62% | 15 s |

A slow node makes no other late or `busy`. But once a listener cannot keep up with its links, the rule that a 404 takes every peer's "no" stops the 404s of all its peers. Nodes that only dial coped on the same share.

**Forwarding feeds that.** A peer that is mute or behind "gives cause", so each of its peers forwards every question to it, though it has mostly been asked already. The slow nodes went from 740 replies a second to 3,000 within 10 s of the first that was mute.
Not forwarding was not adopted, since it can deny a payment that a slow node two links away has accepted. Closing links was not either: the listeners still fell 19 s behind. It also asked no question of a peer that had owed a reply for a second. Both were switches in a traced build, and were not committed.
What is untried is to bound the questions that a node forwards to one peer by what that peer has lately answered, and to let a node that returns on a short processor take diallers only once it has caught up.

## Ticks

Ticks still go through every link. In a profile of 100 nodes at 300 tx/s, the kernel has 33% of a node's time, the node's crate and its runtime 23%, and libraries 25%. The whole protocol has 19%, of which the repair, readiness, the replay, checks and pulls have 8.
No function of those has over 0.8%. So even ticks that cost nothing would not bring a node to 60% of 0.2.1's time. That takes [fewer wake-ups](cost-before-the-first-payment.md).

## What it costs

- A miss at a late node is repaired up to 8 s later. Clients that retry in bulk with old stamps keep the mark there.
- A paused node covers its peers by two probes each, since the slices beyond the mark differ. While the network is late that takes 20 to 30 s.
- [Old stamps can move the mark](../bugs/open/T9-other-broken-promises.md#staged-marks) of a node that has a cause.
- A peer of 0.2.1 is never taken for late, so among those only a node's own mark protects it.
- The code grew by about 200 lines.

## Wrong guesses

- **That a count is enough for a terse answer** (`f8f7b320`). Nothing was recorded of a peer that had fewer, and little of one that had more. With marks forced in the oracle's worlds, a second reader found wrong 404s in 8 of 1,200: the holder had answered, and left. The worlds are too light ever to have a mark, so a green search had said nothing. `LATE=1` now stages marks there.
- **That a mark which all outbound peers bear out is as good as a firm one.** Those peers may be the attackers, and the besieged node an inbound one.
- **That the siege's last failure was the mark's.** It was an old weakness of the pulls, which the crowd had hidden by not comparing with slow peers. Three fixes by reading changed nothing, and printing one claim's state showed it.
- **That packets do not matter,** as the trial concluded. They do not cause the collapse. But once it is gone, reports were a third of what kept a full machine from draining its backlog.

## Rarer batches, whatever the driver

A node whose flood is late sends batches and ticks less often. That rule was applied only when a driver named its nap, which the simulator never does. So simulated crowds lacked a rule that real ones have, and had no slack.
It showed when a longer greeting and doubled receipts drew `a_crowded_network_with_32_links_gets_over_a_pause_of_half_its_nodes` anew, and it failed. Its p99 in seconds, for a limit of 10, on seeds 1 to 4:

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 0.3.0 | 5.1 | 5.7 | 7.7 | Not run |
| With the new evidence and receipts | **10.7** | 5.0 | 8.7 | 5.4 |
| And starved nodes probe a third as often | **10.4** | 5.7 | 8.2 | 7.1 |
| And they wait 60 ms longer for a batch | 8.6 | 6.4 | 8.4 | 7.5 |
| And they tick every 200 ms | 9.9 | 7.4 | 8.5 | 4.6 |
| And the rule is applied at each tick, beside a replay too | 5.7 | 2.5 | 4.2 | 2.7 |

Each of the last four rows is one change to the second. The first guess was that real nodes needed a new rule, and the second and third of those would have passed the test by luck.
The protocol now applies the rule for a late flood itself. **Real nodes gain nothing by that,** since they had it. Beside a replay it still depends on the driver, so simulated heals do not have it.
