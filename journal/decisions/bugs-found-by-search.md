# Searching for bugs by seed

**Status:** current.

- **The problem.** Scenarios test the faults that we thought of.
- **The choice.** `tidewire-lab sim search` lets each seed draw a network, a load and faults, and demands every promise afterwards. A failing seed replays exactly.
- **The number.** The first 3,400 seeds failed 12 times, and the next 10,000 failed 20. After the fixes, two runs of 10,000 or more had no failure.
- **The lesson.** Nearly all the bugs were a timer or a threshold that mistook one fault for another.

They were in the first design (`d40050c` and before), and most of their fixes went with it.
[The simulator's page](../../docs/simulator.md) describes the search. A seed replays a failure
only at the commit where it was seen, so each is given with its commit. That a seed passes after a change is weak
evidence, since any change throws the dice again; what counts is that its kind stops turning up.

| Run | At | Failed |
|---|---|---|
| About 3,400 seeds | `742ddfb` | 12 |
| Seeds 0 to 9,999 | `19e2c12` | 20 |
| Seeds 0 to 10,999 | `16d483e` | None |
| Seeds 0 to 9,999 | `949bfe4` | None |

No run has shown a panic, an accepted transaction lost by its node, a child before its parent, or an honest peer accused.
The last fixes were made with the second run's failures in hand, so only the last thousand seeds of the third were new to them.

## In the protocol

| Seeds | Seen at | What went wrong | State |
|---|---|---|---|
| 543, 895, 1282 | `f643915` | A few transactions took 40 s or more, or never came, once the repair had overdrawn its one token bucket | Pass since `eff48cd` split the budget and capped its debt |
| 1042, 1595, 1828, 2147, 2355 | `f643915` | With short IDs of 9 to 16 bits and thousands of transactions a second, the heal took up to 72 s or never ended. The cause was not traced | Pass since `355f8f3` changed how collisions are handled |
| 373, 705, 2546 | `742ddfb` | **Locked out.** While some nodes are down, the rest fill each other's inbound slots. A full listener makes room only for a peer that it lost to silence, not one that was killed, so those that come back stay alone, or form a network of their own, for good | Fixed in `24abe54`: a stranger may displace a junior peer every 10 s |
| 1591, 2219, 2688, 2763 | `742ddfb` | **A miss hides among wrong clocks.** The last of a backlog took 32 to 42 s. In all four, 5% to 23% of clients' clocks are wrong by 20 s or more, and the flood is weakened or the nodes' clocks are wrong too. Probably the miss shows only as one differing range among many. Seed 2157 at `f643915` was alike | `ad7edc4` searched harder. That made it rarer, but missed the cause: see *starved* below |
| 1286, 2591 | `742ddfb` | **Slow for good after most nodes restart.** With default settings and about 30 tx/s, delivery still takes 10 to 11 s at p99 half a minute later, and 4% to 12% of arrivals come by the repair. Probably some nodes subscribe only to each other, and at that rate never notice | Not traced. Not seen in 31,000 runs since, after several changes to how upstream peers are judged |
| 90, 1747, 3070 | `742ddfb` | **Busy when cut off.** A node whose peers stop hearing it answers `busy` until it judges them silent, though a node that is cut off is not busy. In one-way partitions that was up to 41% of the run's answers | Fixed in `7e7191d`: a queue that is stuck is no evidence, only one that moves slowly |
| Not kept | Before `83ae715` | **Busy after a short cut.** The queue behind it looked like overload while it emptied | Fixed in `83ae715`: a sign must last 0.8 s |
| 1132, 2697, 3540, 3573, 3775, 3897, 4555, 5434, 7578, 8256, 9818 | `19e2c12` | **Busy after two short cuts.** In the five that were read, cuts or pauses ended within a second or two of each other. Each let out a burst of late bodies, and two bursts passed for a sign that had lasted. 0.11% to 21% of answers were `busy` | Fixed in `9ec5783`: some one link must be late on four occasions running |
| 3429, 4230, 5455, 5930, 7963, 8415, 9177 | `19e2c12` | **Starved.** Among wrong clocks, the last few of a backlog took 33 to 43 s. Narrow ranges were always sketched before wide ones, and never ran out. Quiet ranges are wide, so they were hardly searched | Fixed in `22d9f6d` |

### What the last two fixes cost, and a wrong guess

Asking for steadier lateness also notices real overload a little later. In `tidewire-lab sim scenarios/overload.toml --nodes 20
--outbound 6 --seed 1 --rate 140 --set network.dial_only_mbit=0.94 --set network.listener_mbit=2.4`, p99 went from 20.1 s to
23.7 s, against a limit of 30 s.

For the slow heals I blamed chance: ranges were drawn at random, so the last one should take long to come up. I had the ranges searched in order, and nothing changed. A trace of one node's reconciliations then showed 60 sketches a second, nearly all in the same 50
busy ranges. Ten seeds of a 12 s partition of three nodes, at 3,800 tx/s with 30% of clocks wrong by up to 58 s, healed in:

| | Fastest | Median | Slowest |
|---|---|---|---|
| Before | 9.5 s | 39 s | 54 s |
| In order, and nothing else | 27 s | 44 s | 54 s |
| No preference for narrow ranges | 5.9 s | 7.8 s | 11.5 s |
| **Both** | 5.4 s | 7.9 s | 9.2 s |

Searching in order stayed for the tail, on thin evidence: without it, seed 5455 took 31.5 s, and with it 19.7 s.

### `busy` after a short cut

Seeds 580, 717 and 1417 at `7b1c108`. A link that a cut has stalled answers in a burst, as much as TCP's window lets through. The next burst
comes round trips later, and its first answer is older still. That is what a thin uplink looks like, and the 600 ms of grace ran out 0.1 to 0.3 s
before the answers began to gain. The grace now has two round trips on top (`5edf61c`), and the three pass, as do seeds 0 to 399 at `f50217b`.

A thin uplink is noticed that much later. `tidewire-lab sim scenarios/thin-uplink.toml` with seeds 1 to 4 had a p99 of 14.7, 7.6, 10.3 and
10.0 s before, and 7.4, 14.0, 14.6 and 10.0 s after. One passes each time, and four seeds cannot show a small cost.

### `busy` beside a peer that defers

Seed 51, which passed at `7b1c108` and `f50217b`, fails at `e98a9a2`. In the trace of an earlier build that failed it by the same 0.79%, one link answered steadily 400 to 480 ms late, beside the round trip,
which is how long a peer defers announcements that are beyond their sender's credit. But a link stopped counting as congested only below 350 ms, so that one never did. That limit is now 550 ms (`884f270`), and seeds 0 to 299 pass.

The risk was that a link behind a really thin uplink would count as sound too soon. This is the p99 of delivery, in seconds, from
`tidewire-lab sim scenarios/thin-uplink.toml --seed N`:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| 350 ms, at `3749111` | 8.3 | 15.8 | 14.8 | 10.1 | 15.1 | 14.9 | 13.0 | 12.5 | 13.1 |
| 550 ms, at `884f270` | 8.3 | 14.8 | 14.8 | 10.1 | 15.1 | 16.0 | 13.0 | 13.2 | 13.2 |

So no cost shows. **Still open:** either way, only one seed of the eight keeps that scenario's limit of 10 s.

## In the checker

The first two were in the first 300 seeds, and the test network would have met them too.

- **A node that restarted was blamed for admitting twice** (seeds 7, 42, 83 and eight more, at `f643915`). The checker presumes that
  a node still has whatever is within 2 s of expiry, since it may rightly have dropped it. But a node that had really lost one
  fetched it again. Now exactly those that the node did not list on restarting may be admitted once more.
- **A transaction was owed though its parent had been wiped out** (seed 100, at `f643915`). The only copies of a parent and its
  child were wiped while the child lay as an orphan at a third node, which admitted it when the parent expired. The checker took
  that for a late delivery. Now a transaction whose accepting node was wiped is owed only if some node holds it with its ancestors.
- **Such an orphan was owed though it had no time left** (seeds 2057 and 2768, at `19e2c12`). In 2057 every node was wiped within two
  seconds. Orphans at the survivors of the first wave were admitted when their parents expired, and expired themselves 0.2 to
  2 s later. Now an orphan that expires before it would be due is not owed (`16d483e`).
