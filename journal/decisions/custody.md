# An accepted transaction that never left its node

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`. Its successor is [a receipt from the first hop](thin-uplinks.md).

- **The problem.** A node announced its clients' transactions exactly once. If that came to nothing, they waited for the repair. In
  [a run of 10,028 nodes](fleet-runs.md#ten-thousand-nodes-at-the-full-rate), an overloaded node said OK to one that had reached nobody 24 s later.
- **The choice.** Keep an unbroadcast set, as Bitcoin Core does, and rebroadcast from it. To save bytes, delivery was inferred and not acknowledged.
- **The number.** Behind a 2 Mbit/s line, the slowest transaction left in 9.5 to 16.3 s, where it had taken 21.7 to 28.7.
- **The lesson.** Inferring delivery failed in four ways. The second design pays for an acknowledgement.

## What was built

Tests showed four ways to lose the one announcement: the node has no peer yet; it reads the requests after the announcement has expired;
the links die before the bodies leave; or the requesters cancel. Which struck that run is not known. The first fits the timing best.

A transaction left the set once a peer had requested it, and had been heard from 3 s later without cancelling. Otherwise it was announced
again by full ID, to one peer. Three alternatives were only reasoned about:

- *Let go once the kernel has it.* Links die, and a thin line queues seconds of traffic.
- *Wait until an upstream peer announces it back.* That would see through a peer that withholds, but the peer that got it from this node never does so.
- *An acknowledgement.* A new message, and bytes on every sound link.

## The figures

Node 0 restarts behind a line that carries a third of the load, or a thirteenth, and accepts 50 payments a second. These are seconds from there to
node 7, for seeds 1 to 3, from a print that was not committed.

    tidewire-lab sim scenarios/peak.toml --nodes 40 --outbound 8 --rate 2000 --duration 45s --seed 1 --set load.skew=0 \
        --set 'fault=[{kind="kill",lasting="4s",share=0.025},{kind="slow-line",lasting="40s",share=0.025,degree=2}]'

| Line | Rebroadcast | p90 | p99 | Slowest |
|---|---|---|---|---|
| 2 Mbit/s | No | 7.6, 7.5, 10.0 | 13.9, 11.8, 24.4 | 21.7, 25.1, 28.7 |
| | Yes | 7.4, 6.3, 11.2 | 12.1, 9.0, 14.6 | 14.1, 9.5, 16.3 |
| 0.5 Mbit/s | No | 9.3, 20.8, 9.6 | 25.1, 25.1, 29.8 | 25.9, 34.0, 30.4 |
| | Yes | 12.3, 9.4, 18.0 | 18.8, 14.0, 26.8 | 21.2, 22.1, 27.5 |

So it cut the tail, and did nothing for the bulk. Its cost elsewhere, with 40 nodes and seed 1, before and after:

| | p99, s | Overhead, B | Heal, s | Rebroadcast |
|---|---|---|---|---|
| `peak.toml --outbound 12 --duration 15s` | 0.94, the same | 7.11, the same | | 0 |
| `hostile.toml --outbound 12 --rate 3000` | 1.44, the same | 8.56, the same | | 0 |
| `overload.toml --outbound 12`, seeds 1 to 3 | 22.4 to 18.6; 13.8 to 13.7; 9.9, the same | 18.7 to 17.4; 16.0 to 16.1; 15.0, the same | | 11, 0, 0 |
| `partition-uneven.toml --outbound 8 --rate 2000` | 1.40, the same | 6.44 to 6.36 | 8.4 to 7.7 | 7,932 |
| At that rate, one of four submitters alone for 40 s | 0.95 to 1.16 | 10.74 to 10.86 | 6.9 to 7.5 | 13,106 |

That partition broke its limit of 1.1 bytes received for each gained, both before (1.133) and after (1.115).

## What failed

- A node that read its links 7 s late missed the requests for its rebroadcasts too, until those stayed valid for 30 s.
- On its first link a node rebroadcast its whole backlog, and raced the repair. The repair was given 3 s first.
- Preferring good peers kept choosing the same four that had just failed.
- A congested node dropped some requested bodies, and took the peer's silence for delivery: 54 of 1,390 reached nobody.

Never fixed: the set did not survive a kill, and a peer that requested a transaction and withheld it counted as delivery.
