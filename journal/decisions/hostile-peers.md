# Ranking peers by what they have delivered

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. The attackers remain, in `lab/hostile`. [Windows](windows.md) replaced the ranks, and [siege](siege.md) tells how they fare.

- **The problem.** The code had been written with attackers in mind, and its comments said what they could not gain. When we wrote sixteen attackers, fourteen broke a promise.
- **The choice.** No bans. Each peer has a rank, earned by prompt deliveries and lost by late ones. A new link starts at the bottom, and the bottom is still served.
- **The number.** Among liars, p99 went from 10.8 s to 1.2, and among slow senders the median from 10.3 s to 1.1.
- **The lesson.** Write the attackers first. And a score needs a new rule for each way of gaming it: most of this page is such rules.

## What the attackers did

An attacker wraps an honest `Relay` and rewrites what goes in and out, so the node holds no misbehaviour, and both the simulator and real networks can run it.
At `0baf814`, with 80 nodes and 12 attackers:

    tidewire-lab sim scenarios/hostile.toml --seed 1 --rate 1500 --nodes 80 --warm-up 10s --duration 10s \
        --set drain=12s --set 'hostile.ways=["lying"]'

| [Attack](../../docs/threat-model.md#the-attacks) | Result |
|---|---|
| `selective`, `alarmist` | Passed |
| `silent`, and nine others that hold nothing | Over 200,000 `busy` for 30,000 transactions. Peers that answered 1.2 s late convinced every node that its uplink was congested |
| `withholding` | A median of 15 s, and over 1% had not arrived by the end |
| `trickling` | Over half had not |
| `lagging` | 25,123 `busy` |
| `altering` | Altered bodies were admitted as new transactions, since nothing tied a body to its request |

Three alternatives to ranks were only reasoned about. *Bans* cost an attacker one handshake, and would hit honest peers on bad lines. *Probation* fails after a partition, when every useful link is new.
*Asking a second peer whenever the first is unproven* costs a duplicate body nearly every time in a large network.

## Wrong guesses

| I had assumed | What happened | The rule that followed |
|---|---|---|
| A penalty can expire | Liars came back every few seconds, and drew 49 kB of syndromes each time. One node fell 21,000 behind | A failure costs a rank until it is made up for |
| A peer's report of congestion is harmless | Late answers made every honest listener report it. Less than half of the load was delivered | Only downstream peers that take bodies count as evidence |
| Delivering proves a peer | A slow sender delivers | Lateness costs a rank. A least rate would have hit honest listeners in a heal |
| A returning upstream peer gets its slot back | Liars reconnected to push the honest one out: 3,622 `busy`, and 13.4 s | |
| Withholders won by getting the honest peer blamed | Fixing that took 11.3 s only to 10.4. The honest peer was full, and attackers never are | Insist on a subscription after being cheated: 1.6 s |
| Orphans are as good as held | Forged ones hid real misses from the counts, for over 15 s | Those with overdue parents are not counted |
| A peer with a low rank needs no credit | An honest node lost its rank after a pause, and took the delay for congestion: 11% `busy` | It still earns some |
| Only admitted transactions count as delivered | A new node catching up on one chain dropped 17,647 orphans, and fetched them again | See the next row |
| Then orphans may count as delivered | A siege by orphans stopped a node, at 11% `busy` and 109 MB | They do not, and a stranger's excess is dropped: 0.6 s and 66 MB |
| A peer with a low rank may get its first credit again | Slow senders cost listeners 35.0 B, though 98% of nodes had dropped them in 5 s | No second credit: 27.2 B, p99 from 5.8 s to 2.6, and 40 changes of peer for 424 |

## What only showed at full size

Among 10,000 nodes, slow senders kept over half of all transactions from some node. As I read it, they announce first, so the honest peer beside them never delivered and was never proven.
Censored transactions took 16.4 s at p99, since they arrived so late that nodes [left them out of their counts](wrong-clocks.md). With `sim-hostile.toml --nodes 800 --seed 1`:

| | The censored, p99 | Listeners' overhead |
|---|---|---|
| As it was | 7.9 s | 13.3 B |
| Believe no peer that claims under six downstream peers, from which I expected most | 9.1 s | 13.2 B |
| Each miss that is found pays for more searching | 7.0 s | 14.2 B |
| **Count everything that is under 10 s old** | 6.1 s | 13.2 B |
| All three | 6.2 s | 14.5 B |

The third also cost 0.2 B among wrong clocks. Censors were never identified. Subscribing to whoever supplies the misses would have done it, but any peer can make up a miss.

## A rate limit must charge for all the work that a message causes

A reviewer who had written none of the protocol found four more holes.

- A probe was priced by its ranges, but had all differences weighed anew. One second of lying probes from 120 links took 52 s to handle on a crowded machine, and 0.85 to 1 s once probes were paced.
- A range with ragged ends takes up to 120 nodes of the tree, and was priced as one.
- Lists of short IDs used up the cap on upload without being held to it.
- Eight links at 3.8 kB/s each could hold every slot for serving backlogs, so that a newcomer got none of 2,000 transactions in a minute.

## Old stamps as an attack

A transaction with a very old stamp was announced and requested by full ID, for 120 B. With `stuffing-history`:

| | Nodes | Listeners' overhead |
|---|---|---|
| Request by bitmap, and leave it out of counts while it spreads | 500 | 33.0 B |
| And it pays for no searching | 400 | 30.5 B |
| The same | 1,200 | 36.2 B |
| And a stranger's is passed on by short ID | 1,200 | 32.7 B |
| **And two useless upstream peers are replaced at once** | 1,200 | 27.9 B |

I blamed the full IDs for the growth with size. Much of it was the start, when 74% of nodes chose two attackers, who always have room.

## One honest link

Against eight of seventeen attacks, a besieged node got everything by the repair, with a median of 2.5 s or more, and 11.5 s at p99 among slow senders. It had blamed its honest peer for a backlog from before that peer's time.
With that and two smaller faults fixed, those were 0.4 s against four of the attacks, and 4.9 s.

Liars that answer late also look like [a thin uplink](overload.md#a-thin-uplink-looks-like-a-cut):

| The test for a thin uplink | `thin-uplink.toml`, p99 | Siege by liars |
|---|---|---|
| Four late peers, and a fifth that is tried | 9.4 s | 3,583 `busy` |
| The fifth must be a proven upstream peer | 15.0 s | None |
| The same, and it stays trusted once replaced | 14.7 s | Not run |
| **A node that has been cheated keeps one trusted peer among the four** | 9.8 s | None, over 330 s |

## A victim's memory

It was 134 MB, against 44 to 50 without the attack. Queueing only as much backlog as keeps a line busy took one run from 128 MB to 105. heaptrack found the rest:

| What held it | MB | Remedy |
|---|---|---|
| Entries listed for peers, and queued for sending | 14 | Keep positions, and read again, for 12% of the victim's CPU |
| Orphans | 6 | Shares by rank |
| Announcements of transactions that do not exist | 3 | A bound for the node |
| Frames for peers that do not read | 15 | Beyond 24 such links, close the worst |
| glibc's heap for each thread | 15 | One heap, at 17.9 µs for each transaction against 18.5 |

I had blamed glibc's threshold for `mmap`. Fixing it took one run from 89 MB to 84, and another from 95 to 77 for a third more CPU. A single heap took the first from 80 to 65. Under the whole mix, honest nodes spent 41 µs on each transaction: 5.2 cores, to the attackers' 1.2.
