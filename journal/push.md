# Pushing bodies unannounced: three times as fast, until something goes wrong

Each hop of the flood costs an announcement, a request and a body: one and a half round trips, and 4.8 of our 7.5 B of
overhead. A node that just sent the body would save both. But it cannot know that the receiver still lacks it, and one
duplicate costs 400 B, so **duplicates of 2% double the overhead**.

Five designs were built in the protocol crate. **None was adopted.** They are in `3842fb7`, and `a8347bd` removes them.

## The designs

| `node.push` | Who pushes | Who still announces |
|---|---|---|
| `feed` | Every node's near feed | The other feed |
| `first-hop` | The node that accepted it, to its four launch peers | Both feeds |
| `edges` | That, and one feed to each dial-only node. Those feed nobody, so there are no cycles | Listeners' feeds |
| `tree` | Everyone, both ways along one spanning tree | The feeds, only what the repair has brought |
| `shadowed-tree` | The same | The feeds, everything, 0.7 s late |

**The tree** has short paths to one root. The root sends a beat down it five times a second, and a node is adopted only by
one with a newer beat or a shorter path, so there are no cycles. A parent that is silent for 0.6 s is replaced; a listener
that finds none founds a tree, and the older of two trees takes the other in. A node has at most seven children. A new
transaction needs no launch, since it climbs and descends by the same links, and a tree keeps order, so parents come first.
Only what came by a push is pushed on. What had to be requested is announced at once, since others are requesting it too.

Three things favour the tree in all that follows: beats are read off clocks that agree, pushes leave every 10 ms instead of
every 40 at no cost in CPU, and nothing limits what a peer may push.

Only reasoned about: *a tree for each origin*, learned from which feed announces first, needs a table of 60,000 origins in
every node and names the origin in every transaction. *Each feed pushing half of the IDs* is one feed twice over, which
[falls into rings](flood.md#how-many-feeds).

## While all is well

Every figure is one run with seed 1; [the commands](#commands) are at the end. *B* is overhead in bytes a transaction, of which
*dup* is duplicates; *p50* and *p99* are seconds to the last node; *up* is the busiest listener's upload in Mbit/s.

| 120 nodes, 32 links, 7,000 tx/s | B | dup | p50 | p99 | slowest | up |
|---|---|---|---|---|---|---|
| **The flood** | 7.50 | 0 | 0.87 | 1.39 | 6.5 | 127 |
| `feed` | 133 | 128 | 0.42 | 0.59 | 0.8 | 137 |
| `first-hop` | 7.37 | 0.05 | 0.72 | 1.20 | 5.2 | 135 |
| `edges` | 4.09 | 0.06 | 0.67 | 0.88 | 2.3 | 119 |
| `tree`* | 2.29 | 0 | 0.31 | 0.37 | 0.4 | 158 |
| `shadowed-tree` | 6.57 | 0 | 0.29 | 0.35 | 0.4 | 158 |

`feed` drowns: whatever the announcing feed has first is requested, and then pushed as well. The bare tree is all that was
hoped for: a third of the time, and an overhead that is mostly the lengths of the bodies and the encryption.

At lower rates, which were all that the time allowed for larger networks, fixed costs raise every B. Compare along a row.

| Nodes, links, tx/s | **Flood:** B | p50 | p99 | up | **Shadowed tree:** B | dup | p50 | p99 | up |
|---|---|---|---|---|---|---|---|---|---|
| 120, 32, 7,000 | 7.50 | 0.87 | 1.39 | 127 | 6.57 | 0 | 0.29 | 0.35 | 158 |
| 120, 8, 7,000 | 7.17 | 0.89 | 1.30 | 135 | 8.13 | 1.84 | 0.43 | 1.26 | 160 |
| 1,000, 32, 1,000 | 10.62 | 1.23 | 1.71 | 21 | 9.09 | 0.08 | 0.35 | 1.12 | 22 |
| 1,000, 8, 1,000 | 9.50 | 1.36 | 1.76 | 23 | 9.12 | 0.69 | 0.51 | 1.34 | 22 |
| 10,000, 32, 250 | 18.6 | 1.87 | – | 6 | 19.3 | 4.11 | 1.55 | 1.89 | 7 |
| 120, 32, 1,500; chains, and skewed load on a tenth of the nodes | 9.85 | 0.63 | 1.01 | 34 | 9.44 | 0 | 0.19 | 0.39 | 35 |

Delivery runs to the *last* node, so a transaction is fast only if nobody anywhere changes parents while it travels. With 1,000
nodes, seven changes in the run were enough to set p99. With 10,000 the tree had not come to rest 14 s after the start
(2,286 changes), and the gain in the median was down to a sixth. That row is unkind to a tree that would have settled, but a
network of 60,000 never does settle. Its flood is a shorter run, stopped 3 s after the load, so it has no p99 (at the full rate
that is 2.31 s); the run of equal length did not finish in the 15 minutes it was given.

## Under faults

120 nodes, 32 links and 1,500 tx/s, unless the row says otherwise.

| | **Flood:** B | p50 | p99 | **Tree\*:** B | p99 | **Shadowed:** B | dup | p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|
| A kill every 2 s | 11.04 | 0.83 | 1.20 | 6.72 | 2.80 | 10.88 | 0.53 | 0.28 | 1.28 |
| A pause every 2 s | 11.25 | 0.88 | 1.96 | 7.79 | 2.82 | 11.39 | 0.93 | 0.29 | 1.27 |
| Halves apart for 15 s | 12.93 | 0.95 | 4.90 | 9.31 | 4.90 | 12.93 | 1.70 | 1.05 | 3.67 |
| Six slow lines | 11.03 | 0.82 | 1.36 | 12.39 | 2.45 | 12.43 | 2.01 | 0.32 | 1.21 |
| `churn.toml`, 1,000 tx/s | 12.53 | 0.87 | 1.24 | | | 12.34 | 0.84 | 0.25 | 1.41 |
| Two thin uplinks, 1,400 tx/s | 12.13 | 1.03 | 14.6 | | | 13.68 | 2.92 | 0.27 | 13.7 |
| `overload.toml` | 20.86 | 22.0 | 31.5 | | | 23.15 | 2.92 | 26.1 | 33.6 |

\* The bare tree was measured before the improvements below, and not again.

The mean hides where the duplicates land: on the nodes that can least afford them. With slow lines the worst node paid 76 B
against the flood's 19, and with thin uplinks 245 against 30. The partition healed in 6.5 s against 4.0. In the first of
`churn.toml`'s partitions, the worst node received 1.19 bytes for each that it gained, against 1.10. Both designs broke the
limit on delivery in the last two rows.

`edges` is cheap at 1,000 nodes too (5.95 B, 1.03 and 1.39 s). But it has no second source for 70% of the nodes, and it shows:
with pauses its p99 was 2.75 s against 1.96, with 2.8 B of duplicates.

## Under attack

| Listeners that attack | **Flood:** B | p50 | p99 | **Shadowed:** B | dup | p50 | p99 |
|---|---|---|---|---|---|---|---|
| 3 of 36 pass nothing on | 10.63 | 0.83 | 1.17 | 9.92 | 0.02 | 0.96 | 1.16 |
| One does that, and claims to be the root | 10.69 | 0.83 | 1.16 | 11.40 | 0.25 | 0.91 | 1.79 |
| One claims the root, and pushes just as others request | (as above) | | | 18.31 | 7.25 | 0.85 | 1.84 |
| `hostile.toml`, withholding | 16.12 | 7.57 | 19.3 | 15.74 | 0.11 | 6.85 | 14.3 |

In the first row the bare tree's p99 was 2.90 s, and that of `edges` 2.23 s. The last row was taken before the flood had any
defences against those attackers, and both designs failed it. Both also failed against the silent ones, with 97% to 98%
of answers `busy`. Neither run says much about pushing.

**One listener is enough to take the whole gain away.** Nobody can check a claim to be the root of an open network, so all go
to it, find it useless, and fall back on the flood: 1.3% of arrivals were pushed.

## Improving the shadowed tree

| Change | Effect |
|---|---|
| A node whose beats are late, or that has been paused, stops pushing on | Pauses: 1.35 B of duplicates to 0.93, and the slowest from 8.1 s to 3.2 |
| A node that the tree serves badly leaves it for 20 s | Keeps a usurper's harm to the figures above. But the partition's median went from 0.34 s to 1.05 |
| The shadow includes the launch | Without it, a dial-only node under a withholding parent would tell nobody. Reasoned, not measured |
| A parent waits for the child to confirm | Slow lines: 5.60 B of duplicates to 2.01 |

## Why it was not adopted

The bare tree is cheapest and fastest, and its p99 is 1.4 to 2.5 times the flood's as soon as one node is killed, paused, slow or
hostile. The shadowed tree mends that, and is a real gain in the median on a friendly network of up to a thousand nodes. But it
does so by keeping the whole flood, so it saves at most 1.5 B, and costs more with slow nodes and attackers. Its gain shrinks
with size, one attacker ends it, and it adds an election and a second way for every transaction to travel. Kestrel is large and
open, and asks for 10 s. For a closed network of known operators it would be the design to return to.

## Wrong guesses

- That the tree would drown in duplicates under churn. Kills cost it half a byte. Slow lines were the trouble, at 7 B.
- That those came from stale pushes being passed on. Stopping that took them only from 7.1 B to 5.6. Most went when the child had
  to confirm, presumably because a slow node asks one parent after another before the first answer gets through, and all push.
- That the flood's slowest transaction waits for a peer that has been distrusted. See below.

## What the flood can take from this

**Pushing on the first hop** saves one round trip for no bytes: p50 and p99 went from 0.87 and 1.39 s to 0.72 and 1.20 on 120
nodes, from 1.23 and 1.71 to 1.14 and 1.50 on 1,000, and from 0.88 and 1.96 to 0.74 and 1.51 with pauses. With thin uplinks it
did no harm (p99 13.8 s). It was left out because any peer could then send bodies unasked, which today is a violation and
needs no budget.

**Why the slowest transaction takes 6 to 8 s.** A trace of every exchange and repair on 120 nodes showed the same in each of the
four slow cases that were read. One node lacks one transaction. Its peers hold it, yet claim up to 26 *fewer* in the newest zone,
because they leave out latecomers. The clients are punctual, so these are presumably children that waited for a parent and
arrived just after their slice had settled. No lead is sure, the purse for doubtful ones is empty most of the time, and the miss
waits for luck or for a lull. Settling a second later (`MARGIN` in `flood/settling.rs`, 1,700 ms for 700) bears that out:

| `MARGIN` | Seed 1: B | p99 | slowest | Seed 2: B | p99 | slowest | The partition above: p99 | heal |
|---|---|---|---|---|---|---|---|---|
| 700 ms | 7.46 | 1.23 | 6.4 | 7.46 | 1.18 | 7.0 | 4.38 | 5.8 |
| 1,700 ms | 7.33 | 1.19 | 3.5 | 7.29 | 1.20 | 3.4 | 4.97 | 5.8 |

It was not changed here, since [whatever the flood misses then waits longer](flood.md#settling).

## Commands

At `3842fb7`, each with `--seed 1 --set node.push=DESIGN`, where `off` is the flood. Most runs were made before that commit was
rebased on peer discovery, so a new run will differ a little.

```sh
tidewire-lab sim scenarios/peak.toml --warm-up 6s --duration 8s --set network.listening=0.3    # and --outbound 8
tidewire-lab sim scenarios/sim-thousand.toml --rate 1000 --warm-up 8s --duration 5s            # and --outbound 8
tidewire-lab sim scenarios/sim-thousand.toml --nodes 10000 --rate 250 --warm-up 8s --duration 3s --set drain=8s  # flood: 2s, 2s, 3s
tidewire-lab sim scenarios/orphans.toml --rate 1500 --warm-up 8s --duration 12s --set load.submitters=0.1 --set load.skew=2
tidewire-lab sim scenarios/churn.toml --rate 1000 --duration 60s
tidewire-lab sim scenarios/thin-uplink.toml --rate 1400 --set 'fault=[{kind="thin-uplink",lasting="15s",share=0.02,degree=0.2}]'
tidewire-lab sim scenarios/overload.toml
tidewire-lab sim scenarios/hostile.toml --rate 1500 --warm-up 10s --duration 15s --set 'hostile.ways=["withholding"]'  # and "silent"

tidewire-lab sim scenarios/sim-links.toml --nodes 120 --rate 1500 --warm-up 8s --duration 30s    # with one of:
    --set 'fault=[{kind="kill",every="2s",lasting="5s"}]'                                    # and "pause"
    --set 'fault=[{kind="partition",at="2s",lasting="15s",share=0.5}]'
    --set 'fault=[{kind="slow-line",at="2s",lasting="15s",share=0.05,degree=2}]'
    --set node.traitors=10
    --set node.traitors=3 --set node.treachery=usurps                                        # and delays
```

Not measured: real processes, CPU, wrong clocks, the search for bugs with pushes on, and 10,000 nodes at 8 links or with faults.
