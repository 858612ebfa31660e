# Stragglers: what a larger network does to the repair

**The problem.** From 640 real nodes to 5,280, sketches went from 0.09 B to 0.51, feeds were replaced twelve times as often, and p99 was 5.7 s.
The simulator predicted none of it.

## Finding it

The machines' results give the last arrival on each machine. They showed two things that the merged percentiles hide. The slow hundredth was **one node missing
one transaction**, more and more often as the run went on. And the whole flood grew slower, from 2.4 s to 3.4 in 15 s among 10,032 nodes.

What the simulator lacked was slowness. With `--processor-wait`, a node waits between its turns as on a crowded machine, and 1,500 nodes then did as 5,280 real
ones had. My first model gave the machines' mean waits a long tail, and only showed that one machine in a thousand could not keep up. I took that for an artefact and
bounded it. [It was not](fleet.md#what-218-machines-taught).

A child waits for its parent at the node that takes it in. So it sets out one flood's time after its stamp, and its own child two. In a small network that
is all over when the slice settles. In a large one these *stragglers* land in settled slices all the time. Then:

1. Every probe differs, and the repair races the flood for them: 30 fruitless trades a second at each node.
2. What it wins looks like [a gap in the flood](gaps-in-the-flood.md), so the node gives up its near feed for an informant.
3. That slows the flood, which makes more stragglers. And each change of feed can lose a [twin](short-ids.md).

The second step was cut first: a child of a recent parent no longer counts against the flood.

    tidewire-lab sim scenarios/fleet-peak.toml --seed 1 --nodes 1500 --rate 5000 --duration 10s --set 'fault=[]' --set 'drain="8s"' --processor-wait 35ms

| | Informants, each second of steady load | Last node, p99 | Announcements |
|---|---|---|---|
| Before | 42 to 88 | 4.96 s | 4.67 B |
| After | none | 4.33 s | 4.56 B |

## The race

**Waiting it out** is cheapest in code. With the command above at 25 ms, two more seconds of settling took listeners from 10.69 B to 9.33. But the wait that is needed is nearly three
floods long, and every real miss pays it. Among 60,000 nodes more than one transaction in a hundred is missed somewhere, by my reckoning, so that would set the p99.
It was tried with a switch, and not committed. **Holding stragglers back** from counts, as is done for wrong clocks, would hide misses among them until they stop. That was only reasoned about.

The rest were measured on 800 nodes, with short IDs of 16 bits so that there are misses enough to time (`--nodes 800 --duration 12s --processor-wait 30ms --set node.short_id_bits=16`). One run each.

| | Listeners, B | Surveys and trades | Age of a miss when found, median / worst |
|---|---|---|---|
| Following every lead | 9.39 | 379,000 | 4.5 / 6.3 s |
| A stretch is traded once, on a sure lead (`b03d8a0`) | 9.38 | 358,000 | 4.5 / 9.0 s |
| The same, with no pay for stragglers found or seen | 8.91 | 239,000 | 4.2 / 8.3 s |
| Two surveys a second, and each beat traded whole once, sure or not | 7.75 | 35,000 | 4.5 / 8.8 s |
| The same, but traded again every 2 s (`cea1573`) | 7.82 | 48,000 | 4.6 / 6.1 s |
| **And no wait for the tail in a network this slow** | 8.00 | 51,000 | 3.8 / 6.0 s |

The second and third rows' ages include the run's first seconds, which lowers their medians.

I had guessed that sure leads were the expense, and so the first try gained nothing. A count by kind showed three exchanges in four to be doubtful ones, surveying
beats down to slices that all differed. They paid for themselves, too, since a straggler counted as a hidden miss that had been found.

## A mistake

I then dropped the wait for the tail everywhere (`95d0255`). At the peak no probe of a small network agreed any more, and **a node that came back was not ready until the load
stopped**. No scenario noticed, since none limits that time. It had been true of large networks all along. Now [readiness](readiness.md) goes by the older zone when it must,
which takes up to 19 s, and the tail is waited for where it ends within 2 s.

Nineteen scenarios were simulated before and after that commit, one seed each and most cut down to 40 nodes. Most did not move. `collisions` went from 9.8 B to 7.5, and the slowest
transaction of `wrong-clocks` from 23 s to 5. `overload` got worse, from 14.0 s to 16.7 at p99 (limit 30), and I have not found why.

## Informants, again

Late transactions from a few starved nodes are not children, and set informants off as before: 93 times in 25 s among 209 healthy real nodes, beside 11 starved ones.
The mend is needed in [a network that grew node by node](gaps-in-the-flood.md#a-network-that-grew-node-by-node), so that was simulated too, with the command given there on seeds 1 to 8.

| | Grown network, p99: all listen / 30% do | Median to the last node where every trade counts as a miss |
|---|---|---|
| The last peer that brought a miss | 1.7 to 2.6 s / 1.7 to 2.3 | 2.19 s |
| Only a peer that keeps bringing them itself (`316fb8d`) | 5.7 to 7.0 s / 4.0 to 5.3 | |
| **The nearest peer that brought one** | 1.9 to 3.3 s / 1.6 to 1.9 | 1.91 s |
| No informants | | 1.79 s |

The last column is 1,200 nodes at 2,000 tx/s and 20 ms, with a patch that was not kept. I had thought that a gap is filled by the same few peers, and it is not. I found no way for
the asker to tell the two cases apart, so being wrong was made cheap instead. The answering end could tell, by not offering what it has had for less than a second or two. But then it offers less than it counted,
which is how a liar is known.
