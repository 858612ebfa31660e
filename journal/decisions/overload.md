# Inferring overload from late answers

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. Its successors are [saying-busy](saying-busy.md) and [thin-uplinks](thin-uplinks.md).

- **The problem.** An accepted transaction must reach everyone, so an overloaded network can shed load only by telling clients `busy`. But the full links are elsewhere: the node that takes a submission may be idle.
- **The choice.** Each node tells its peers whether bodies reach it late. A node refuses clients while most outbound peers say so, and reopens by degrees.
- **The number.** At five times capacity, p99 became 19 s. Without the rule, delivery had never finished.
- **The lesson.** At five times capacity, each 100 ms before clients are refused lets in half a second of work. Yet a cut, a thin uplink and a hostile peer all look like lateness, and each needed rules of its own.

All figures are single simulated runs with seed 1, unless they say otherwise.

## Which signal

Thirty nodes whose lines carry about 1,000 tx/s are offered 5,000 for 70 s, by clients that retry. The first three rows waited only 45 s afterwards.

    tidewire-lab sim scenarios/peak.toml --nodes 30 --outbound 8 --rate 5000 --duration 60s --seed 1 \
        --set network.listener_mbit=8 --set network.dial_only_mbit=4 --set drain=100s

| Design | Accepted | To the last node, p50 / p99 | Duplicates |
|---|---|---|---|
| Refuse while many requests are open at all upstream peers (`451735f`) | 297,000 | never | 36 B |
| And while most outbound peers report congestion, with longer timeouts meanwhile | 129,000 | never | 16 B |
| And reopen by a quota (`2cfe4b5`) | 90,000 | never | 2 B |
| And leave congested upstream peers, and limit large repairs (`5d39c90`) | 98,000 | 35 / 97 s | 5 B |
| And report congestion until the backlog is gone (`a265040`) | 85,000 | 20 / 47 s | 4 B |
| And only for queues that move, and signs that last (`83ae715`) | 87,000 | 50 / 63 s | |
| **Go by late bodies on any link, and not by open requests** (`5f94bf7`) | 90,000 | 10 / 21 s | |

- **The queues are at listeners, and the clients are not.** So congestion has to be reported.
- **Timeouts feed an overload,** since everything is then fetched twice.
- **Refused clients return together,** so one open second admits many seconds of load.
- **A stuck queue is a cut and not an overload.** Only what *arrives* late is evidence.
- **Do not measure what you also replace.** Replacing a slow upstream peer emptied the queue that was the signal, and the network took three times its capacity for 16 s.

The age of arriving transactions is the true sum over all hops, but clients choose their stamps. An age in each announcement is any relay's to choose. Neither was built.

## How early

I took the first sign for too cautious. A trace showed that the delay is spread over four or five hops: no single one reached 600 ms until the network was ten seconds of work behind.

| `overload.toml` | Refuses after | Worst backlog | Last node, p50 / p99 | Resumed in |
|---|---|---|---|---|
| The design above | | 23,900 | 22.0 / 31.5 s | 18 s |
| A vote of the outbound peers, on both upstream peers being 600 ms late | 5 s | 26,600 | 23.7 / 30.7 s | never |
| And in a surge, on either being 200 ms late | 2.5 s | 14,000 | 12.1 / 29.1 s | 13 s |
| And admission steered by all that arrives, backlog included | 2.5 s | 12,700 | 2.1 / 21.1 s | 13 s |
| **As committed** | | 13,800 | 3.5 / 19.2 s | 11 s |
| The same with `--outbound 8 --seed 2` | | 14,000 | 4.6 / 16.3 s | 14 s |

200 ms is easy to fake, so it counted only while the load was half as much again as usual, which takes real transactions. Admission was open for a share of the time, since any quota for each node is wrong at some size of network.
Raising that share cautiously gave the "never": with retries, a third of the time already takes nearly all clients.

When rules against attackers made this slower again, I expected their penalties to be the cause. They were not:

| | p99 over seeds 1 to 16, s |
|---|---|
| Before those rules (`36ae465`) | 11.0 to 20.6 |
| After them | 11.3 to 26.7 |
| No penalty for lateness in an overload | 11.7 to 27.2 |
| None for failures | 11.3 to 25.6 |
| Full searching during a catch-up | 11.3 to 26.9 |
| A quarter of the votes is enough, which attackers could muster | 10.6 to 21.8 |
| **In a surge, act on the third late answer, not the fourth and 800 ms** | 9.7 to 16.9 |

## A thin uplink looks like a cut

A node with a thin uplink must refuse clients, and one that is cut off must not. On 1 Mbit/s, hearing enough late answers took 10 s. So when all first-hop links were backed up, the node tried one idle link.
Behind a cut that link never answers, or stays prompt. On a thin uplink it answers once and backs up too. That took 2.5 s.

| `thin-uplink.toml` | Nodes, links | Last node, p90 / p99 |
|---|---|---|
| Send each transaction only once, when all answers are late | 100, 32 | 7.2 / 16.1 s |
| The same | 24, 8 | 11.2 / 18.3 s |
| Try four idle links | 24, 8 | 11.9 / 15.6 s |
| Try one, and keep bodies off the links to upstream peers | 24, 8 | 3.5 / 13.0 s |
| The same | 100, 32 | 1.0 / 6.4 s |
| And keep the upstream peers meanwhile | 24, 8 | 1.0 / 9.7 s |
| **As committed** | 100, 32 | 1.1 / 6.2 s |

Half of the harm was to the node's downloads: its requests waited behind its own bodies, and it fell 78,000 behind. Four other things then passed for a thin uplink, and each got a rule:
peers that had no need to answer; two cuts in a row; a cut of only some links; and the end of a cut, which gave 6 to 8% `busy`. The first rule for that last made real thin uplinks slower, from 13.5 s to 14.8 and from 8.6 to 10.6.

Losing most listeners at once (`coming-back.toml`) was no overload. Pinging all peers after a pause took it from 4.2 s to between 2.7 and 3.5, and [replaying the last 2 s](gaps-in-the-flood.md#two-smaller-gaps) did the rest.

## A thin uplink that was never found

The scenario passed on only one seed of eight, because the thin node's links took turns at the line, and any queue that drained was taken to show that the uplink was fine. Six changes were tried:

1. A drained queue counts only if at most one other is still backed up.
2. While all are backed up, only one peer at a time may reconcile. Peers had been handed 2 MB of backlog, or 20 s of the line.
3. A catch-up that began in that time is no excuse for lateness.
4. Refuse clients while the node has a backlog of its own submissions.
5. Send each transaction only once, from the first suspicion.
6. Do not keep a trusted peer in the first hop.

| p99 in s, limit 10. Seed: | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before (`d04bba8`) | 8.3 | 14.8 | 14.8 | 10.1 | 15.1 | 17.3 | 13.0 | 13.4 |
| With [rebroadcasts](custody.md) | 10.2 | 16.8 | 14.1 | 11.8 | 13.9 | 16.8 | 12.9 | 15.3 |
| And 1 to 3 (`871cac0`) | 7.9 | 12.1 | 7.5 | 9.9 | 8.3 | 8.5 | 11.2 | 13.0 |
| 1 to 4 | | 12.6 | 7.7 | | 8.3 | 7.4 | | 12.9 |
| 1 to 5 | | 11.2 | 5.5 | | 8.0 | 5.5 | | 12.3 |
| 1 to 6 | 6.8 | 11.2 | 5.5 | 4.8 | 4.6 | 4.4 | 10.5 | 13.5 |
| 3, 4 and 6 | | 17.1 | 13.6 | | 4.1 | 7.0 | | 16.0 |
| 2, 4 and 5 | | 15.7 | 15.4 | | 8.0 | 11.8 | | 12.3 |
| 1 and 3, on later code | 9.1 | 14.6 | 9.5 | 6.1 | 9.4 | 10.1 | 13.2 | 15.6 |
| 3 alone | 9.1 | 16.9 | 13.8 | 10.4 | 13.4 | 17.9 | 13.2 | 15.6 |
| **1 alone** (`9419104`) | 9.1 | 14.6 | 9.5 | 6.1 | 9.4 | 10.1 | 13.2 | 15.6 |

The second was a mistake. Peers that never answer back up every link, and the node then refused its one honest peer: [a reviewer showed](../changed-tests.md#rules-for-thin-uplinks-and-slow-nodes) submissions taking a minute in place of 6 s.
The first three also made `overload.toml` resume in 11 to 14 s, from 8 to 12. I had not asked who could raise the suspicion. The last three passed no more seeds, and the sixth gave up [a defence against liars](hostile-peers.md#one-honest-link).

## <a id="still-open"></a>What it never solved

- `thin-uplink-half.toml` took 12 to 19 s. Within a second of its line shrinking, a listener had handed the kernel 800 kB, or 13 s of the new line, which no rule of admission can take back.
- A surge on a network that was already two-thirds full, or one that was there from the start, was not seen as a surge.
- Peers that held nearly all of a node's links could make it `busy` by answering late.
- Real processes confirmed little: 29.9 s for the surge and 11.0 s for thin uplinks, in one run each of 20 nodes on an overloaded machine.
