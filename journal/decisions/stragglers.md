# In a large network, the repair raced the flood

*Superseded in part by [one walk](one-walk.md), which changes how transactions in flight are told from misses.*

**Status:** superseded.

> **Of the first design.** This code is gone, and can be read at `d40050c`.

- **The problem.** From 640 real nodes to 5,280, the cost of sketches went from 0.09 B for each transaction to 0.51, upstream peers were replaced twelve times as often, and p99 was 5.7 s.
  The simulator predicted none of it. Children were still in flight when their slices were first compared, so every comparison differed.
- **The choice.** Reconcile each second of recent stamps whole, every 2 s, and do not chase each difference down to its slice.
- **The number.** Listeners' overhead went from 9.39 B to 8.00, with a seventh of the reconciliations, and misses were found no later.
- **The lesson.** No waiting time makes a slice final. A comparison has to tolerate transactions in flight, and a simulator needs slow processors.

## The cause

The slowest hundredth was one node missing one transaction, ever more often, and the whole flood slowed from 2.4 s to 3.4 in 15 s among 10,032 nodes.
With `--processor-wait`, 1,500 simulated nodes did the same. That model also had one machine in a thousand fall behind, which I took for an artefact.
[It was not](fleet-runs.md#ten-thousand-nodes-at-the-full-rate).

A child waits for its parent at the node that accepts it, so it sets out one flood's time after its stamp. In a large network that starts a loop:

1. Every probe differs, and each node makes 30 fruitless sketch rounds a second.
2. What those do bring looks like [a gap in the flood](gaps-in-the-flood.md), so the node gives up its nearest upstream peer.
3. That slows the flood, which makes more children late.

The second step was cut first: a child of a recent parent no longer counted as a gap.

    tidewire-lab sim scenarios/fleet-peak.toml --seed 1 --nodes 1500 --rate 5000 --duration 10s --set 'fault=[]' --set 'drain="8s"' --processor-wait 35ms

| | Such changes of peer, each second | Last node, p99 | Announcements |
|---|---|---|---|
| Before | 42 to 88 | 4.96 s | 4.67 B |
| After | none | 4.33 s | 4.56 B |

## The options for the first step

Waiting 2 s longer before comparing took listeners from 10.69 B to 9.33, but every real miss would pay that wait. Leaving late children out of the counts would
hide misses among them, and was only reasoned about. The rest had one run each, with 16-bit short IDs so that there are misses to time
(`--nodes 800 --duration 12s --processor-wait 30ms --set node.short_id_bits=16`).

| | Listeners, B | Splits and sketch rounds | Age of a miss when found, median / worst |
|---|---|---|---|
| Follow every difference | 9.39 | 379,000 | 4.5 / 6.3 s |
| Sketch a range once, if the peer counts more (`b03d8a0`) | 9.38 | 358,000 | 4.5 / 9.0 s |
| And finding a late child earns no budget for more searching | 8.91 | 239,000 | 4.2 / 8.3 s |
| Two splits a second, and each second of stamps sketched once | 7.75 | 35,000 | 4.5 / 8.8 s |
| The same, but again every 2 s (`cea1573`) | 7.82 | 48,000 | 4.6 / 6.1 s |
| **And no waiting for the flood's tail in so slow a network** | 8.00 | 51,000 | 3.8 / 6.0 s |

The second and third rows include the run's first seconds, which lowers their medians.

## Wrong guesses

- **That ranges where the peer counts more were the expense.** Three reconciliations in four were for ranges where only the hashes differed.
- **That no network need wait for the flood's tail** (`95d0255`). Then no probe agreed at the peak, and a restarted node was [not ready](readiness.md) until the load stopped.
  No scenario limited that time. Of nineteen others, `collisions` went from 9.8 B to 7.5, the slowest of `wrong-clocks` from 23 s to 5, and `overload` from 14.0 s to 16.7, for no reason that I found.
- **That a real gap is filled by the same few peers.** Late transactions from 11 overloaded nodes still caused 93 changes of peer in 25 s among 209 healthy ones.
  I found no way to tell those from a gap, so a wrong change was made cheap:

| Subscribe to | A grown network, p99: all listen / 30% do | Median, if every repair counts as a gap |
|---|---|---|
| The last peer that brought a miss | 1.7 to 2.6 s / 1.7 to 2.3 | 2.19 s |
| Only a peer that keeps bringing them (`316fb8d`) | 5.7 to 7.0 s / 4.0 to 5.3 | |
| **The nearest peer that brought one** | 1.9 to 3.3 s / 1.6 to 1.9 | 1.91 s |
| Nobody new | | 1.79 s |

The last column is 1,200 nodes at 2,000 tx/s and 20 ms, with a patch that was not kept.
