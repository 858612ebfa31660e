# Gaps in the flood

The repair mends whatever the flood misses, but 3 to 6 s late. So a gap that takes in 1% of the traffic sets the p99, and breaks
no other promise that would give it away. Three were found. All figures are from the simulator, in seconds to the last node.

## A network that grew node by node

One real run in three, of 64 nodes that all listen, had a p90 of 2.7 s and a p99 of 6.5. I guessed that the graph of feeds falls into pieces
by chance. It does not: that shape had a p99 of at most 1.86 s on 45 seeds at 100 tx/s, and 1.65 s on six at 7,000. Nor did
160 runs of 20 to 40 nodes, half of them with all load on one or two, exceed 1.52 s.

But the simulator starts all nodes at once, and no real network begins so. A node that joins can dial only older ones, and feeds are
outbound peers. So the flood runs from old to young, and what a young node launches reaches the oldest only by the repair. With a
patch, not kept, that starts a node every 0.3 s (0.9 s for 64 nodes):

    tidewire-lab sim scenarios/peak.toml --nodes 200 --outbound 8 --rate 100 --warm-up 10s --duration 15s \
        --set network.seeds=2 --set network.listening=1.0

| p99, seeds 1 to 3 | All listen | 30% listen |
|---|---|---|
| Before | 6.36, 6.57, 5.19 | 4.81, 4.33, 4.13 |
| Take a feed from the repair after three spells of 2 s with 1% missed | 4.53, 6.08, 4.90 | |
| **After three seconds, not far apart, in which trades brought 0.2%** | 1.99, 2.26, 2.32 | 1.93, 1.74, 1.80 |
| After two such seconds | 2.44, 2.38, 2.24 | 1.75, 1.92, 1.78 |

The last two rows also carry the changes below. With 64 nodes, at least five seeds of 24 had failed, some with the real run's shape (a p50 under 1 s and a p90
over 3). **That this is what happened in the real run is not established**, since the test network lets all its nodes link at once.

The first try was too deaf, because the misses are spread thin: one node trades for a transaction, and floods it to everyone below.
A low threshold needs a quiet signal, so parents that were asked for do not count.

The peer that supplies the misses may be inbound, and usually has to be. So an attacker can win that place, which is why it is only ever the near
feed's. Only reasoned about: telling peers how far one's subscribers reach, which does not help a node whose peers are all dead ends; passing a launch on
towards the feeds, which costs every healthy network; and drawing some feeds among inbound peers from the start, which gives attackers that share for nothing.

The mend needs traffic, so the first seconds of load on such a network are still slow. An informant is drawn again after five minutes like any feed,
and I have not measured runs that long.

## Feeds that fall silent

A node with a full disk still answered that it was there, so its subscribers needed seconds to see that it announced nothing. Now it
dismisses them. And what passed while a dead feed was being replaced was never announced. Now a new feed begins with its last 2 s.

    tidewire-lab sim scenarios/bad-disks.toml --nodes 30 --rate 700 --outbound 8
    tidewire-lab sim scenarios/coming-back.toml --nodes 20 --rate 700 --outbound 6

| p99, limit 3 | Bad disks, seeds 1 to 3 | Coming back, seed 1 |
|---|---|---|
| Before | 3.45, 1.18, 7.08 | 3.77 |
| The last 2 s alone | 2.76, 1.17, 4.75 | |
| Dismissing alone | 0.83, 1.11, 3.05 | |
| Dismissing, and informants | 0.85, 1.18, 1.14 | 3.76 |
| **All three** | 0.85, 1.11, 1.14 | 1.51 |

With all three, seeds 1 to 6 of both stay under 1.6 s. The longer settling delay had been suspected, and was left as it is.

The last 2 s broke something else. A newcomer now holds the newest part of a stuffed slice, so the page that followed its count was one
that it had, and the random pages that were meant for that case took 23 s. Pages now go in turn.

## A heal among wrong clocks

`partition-crowded.toml` had the bulk of its backlog everywhere in 10 s, and then spent 26 s on single misses among latecomers. A beat
with eight of those was just too large to be traded whole, and only whole beats make [the search](wrong-clocks.md) a sweep.

| Seconds to heal, limit 20 | Full size, seed 1 | 30 nodes (`node.outbound=5`, `node.max_inbound=14`), seed 2 |
|---|---|---|
| Before | 36.4 | 21.4 |
| With the changes above | 18.7 | 16.8 |
| **And whole beats, outside the newest zone** | 14.2 | 19.4 |

The two disagree about the last step, and each is one run. I went by the full size. A lone miss can still hide for long: the slowest
transaction took 22 s at full size, and 78 s on 30 nodes, which have fewer to search for it.
