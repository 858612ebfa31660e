# A network that grew node by node flooded only one way

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. Subscriptions between listeners now [work both ways](../../docs/protocol.md#subscribing).

- **The problem.** A node that joins can dial only older ones, and took the flood only from peers that it had dialled. So transactions
  flowed from old nodes to young, and reached the oldest only by the repair, 3 to 6 s late.
- **The choice.** A node that keeps missing transactions subscribes to the peer that the repair got them from, even an inbound one.
- **The number.** Delivery at p99 fell from 5.2 to 6.6 s to about 2.
- **The lesson.** A gap that takes 1% of the traffic sets the p99, and no other check shows it. A simulator that starts all nodes at once hides this one.

All figures are simulated, in seconds to the last node.

## Finding it

One real run in three, of 64 listeners, had a p90 of 2.7 s and a p99 of 6.5. I guessed that the graph of subscriptions falls apart by chance.
It does not: that shape took at most 1.86 s at p99 on 45 seeds at 100 tx/s, and 1.65 s on six at 7,000, and 160 smaller runs at most 1.52 s.
A patch that starts a node every 0.3 s showed it at once, and with 64 nodes on at least five seeds of 24. **That this is what struck the real run is not established**, since its nodes all linked at once.

    tidewire-lab sim scenarios/peak.toml --nodes 200 --outbound 8 --rate 100 --warm-up 10s --duration 15s \
        --set network.seeds=2 --set network.listening=1.0

| Change upstream peer after | p99, seeds 1 to 3: all listen | 30% listen |
|---|---|---|
| Never | 6.36, 6.57, 5.19 | 4.81, 4.33, 4.13 |
| Three periods of 2 s with 1% missed | 4.53, 6.08, 4.90 | |
| **Three seconds, not far apart, with 0.2% missed** | 1.99, 2.26, 2.32 | 1.93, 1.74, 1.80 |
| Two such seconds | 2.44, 2.38, 2.24 | 1.75, 1.92, 1.78 |

The first threshold was too high, because one node repairs a miss and floods it to all below, so each sees few. The last two rows include the changes below.
An attacker can win such a subscription, so it only ever replaced one of the two.

Only reasoned about: telling peers how far one's flood reaches, which does not help a node whose peers are all dead ends; sending new transactions
upstream, which costs every healthy network; and subscribing to inbound peers from the start, which gives attackers that share for nothing.

## Two smaller gaps

A node with a full disk still answered pings, so its downstream peers took seconds to leave. And what passed while a dead upstream peer was being replaced
was never announced. Both remedies are in the second design too.

    tidewire-lab sim scenarios/bad-disks.toml --nodes 30 --rate 700 --outbound 8
    tidewire-lab sim scenarios/coming-back.toml --nodes 20 --rate 700 --outbound 6

| p99, where the limit is 3 | Bad disks, seeds 1 to 3 | Coming back, seed 1 |
|---|---|---|
| Before | 3.45, 1.18, 7.08 | 3.77 |
| A new upstream peer announces its last 2 s | 2.76, 1.17, 4.75 | |
| A node that cannot relay ends its subscriptions | 0.83, 1.11, 3.05 | |
| That, and the change of peer above | 0.85, 1.18, 1.14 | 3.76 |
| **All three** | 0.85, 1.11, 1.14 | 1.51 |

The replay of 2 s broke something else: a newcomer then held the newest part of a stuffed slice, and drawing the rest's pages at random took 23 s. Pages went in turn after that.

## A heal among wrong clocks

`partition-crowded.toml` had most of its backlog everywhere in 10 s, and spent 26 s more on [single misses among late stamps](wrong-clocks.md).

| Seconds to heal, where the limit is 20 | Full size, seed 1 | 30 nodes (`node.outbound=5`, `node.max_inbound=14`), seed 2 |
|---|---|---|
| Before | 36.4 | 21.4 |
| With the changes above | 18.7 | 16.8 |
| **And one sketch for each whole second of stamps** | 14.2 | 19.4 |

The two single runs disagree about the last step, and I went by the full size. The slowest transaction still took 22 s there, and 78 s on 30 nodes.
