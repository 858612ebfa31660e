# The flood: two feeds, and the numbers around them

Announcing on every link costs one announcement for each link: 138 B a transaction at 32 links, even with 4-byte IDs.
Reconciling with one peer at a time is flat, but takes 7 s ([baselines](baselines.md)). So a node has everything announced by
a few *feeds*, and the repair mends what they miss. That leaves five choices. Each was made by reasoning first, and then
measured against its rivals, one change at a time.

## How it was measured

At `19e2c12`, with 32 links and 7,000 tx/s, on 120 nodes and on 3,000:

```sh
tidewire-lab sim scenarios/peak.toml --seed 1 --warm-up 8s --duration 15s
tidewire-lab sim scenarios/peak.toml --seed 1 --warm-up 3s --duration 3s --nodes 3000 --set network.listening=0.3
```

A variant adds `--set node.SETTING=...`, or one of the `TRIAL_` variables of the environment that `38ba682` added and
`f9795d9` removed (`git revert f9795d9` brings them back). In the tables, *B* is the overhead in bytes a transaction, *p50* and
*p99* are seconds to the last node, *repairs* is how many arrivals in a million came by the repair, and *busiest* is the
largest upload among listeners over their mean. The default is in bold.

Each figure is one run. With the defaults, five seeds on 120 nodes gave 7.42 to 7.46 B, a p50 of 0.78 to 0.85 s, a p99 of 1.15 to
1.21 s, 160 to 280 repairs and a busiest of 2.3 to 2.8. A second seed on 3,000 gave 7.70 B and a p99 of 1.82 s. Smaller
differences mean nothing.

## How many feeds

| `feeds` | **120:** B | p50 | p99 | repairs | **3,000:** B | p50 | p99 | repairs |
|---|---|---|---|---|---|---|---|---|
| 1 | 13.02 | 5.29 | 11.17 | 477,672 | – | – | – | – |
| **2** | 7.46 | 0.85 | 1.18 | 180 | 7.73 | 1.40 | 1.78 | 202 |
| 3 | 9.86 | 0.76 | 0.98 | 71 | 9.51 | 1.36 | 1.75 | 116 |

With one feed each, nodes must form rings with trees hanging from them, and a transaction floods only the rings that it is
launched into. Half of everything then comes by the repair, which is both slower and dearer. On 3,000 nodes some were still
catching up 20 s after the load had ended, when the run was stopped for its cost in CPU. It is not quite a fair trial,
since a lone feed is a near one; a lone random feed was not tried. A third feed costs about 2 B, a quarter more, for 0.2 s
at 120 nodes and next to nothing at 3,000, where listeners seem to run out of room for subscribers. **Two.**

## Which ones

| Feeds | **120:** B | p50 | p99 | repairs | busiest | **3,000:** B | p50 | p99 | repairs | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| **One near, one at random** | 7.46 | 0.85 | 1.18 | 180 | 2.4 | 7.73 | 1.40 | 1.78 | 202 | 2.2 |
| Both at random (`TRIAL_NEAR_FEEDS=0`) | 7.60 | 1.07 | 1.47 | 341 | 2.3 | 7.89 | 1.78 | 2.25 | 656 | 2.2 |
| Both near (`TRIAL_NEAR_FEEDS=2`) | 8.60 | 0.73 | 5.01 | 31,599 | 2.4 | 7.65 | 1.12 | 1.75 | 174 | 1.9 |
| The first drawn, not the lighter of two (`TRIAL_DRAWS=1`) | 7.48 | 0.99 | 1.29 | 241 | 2.7 | 7.80 | 1.38 | 1.90 | 256 | 2.2 |

A near feed is worth 0.3 to 0.5 s at p99. Two near feeds give the best median, and on 3,000 nodes they lose nothing. But
on 120 they took 3.9 to 5.2 s at p99 on each of five seeds, with 3% to 7% of arrivals left to the repair: presumably the flood
falls into regional pieces, and a launch does not reach them all. The random feed keeps it whole at any size, for 0.3 s of the median.

Taking the lighter of two draws was meant to even out upload, and these runs do not show that it does: the cap of nine
subscribers (`81c6b34`) came later and does that work. It stays for the 0.1 s that it seems to save at p99, and costs one line.

## The launch

| `first_announcements` | **120:** B | p50 | p99 | repairs | **3,000:** B | p50 | p99 | repairs |
|---|---|---|---|---|---|---|---|---|
| 2 | 7.52 | 0.96 | 1.66 | 292 | 7.85 | 1.53 | 2.27 | 403 |
| **4** | 7.46 | 0.85 | 1.18 | 180 | 7.73 | 1.40 | 1.78 | 202 |
| 6 | 7.62 | 0.81 | 1.05 | 211 | 7.70 | 1.34 | 1.69 | 155 |

The peers that hear of a submission first. Two save nothing, since the flood must then announce it instead, and are half a
second slower. Six are 0.1 s faster than four. They cost nothing on 3,000 nodes, and 0.16 B on 120, where listeners pay
0.4 B. But the accepting node, often on a home line, uploads each submission once more for each: on 120 nodes the
dial-only ones sent 1.5 Mbit/s instead of 1.0. **Four**, narrowly.

## Batches

| `batch_interval` | **120:** B | p50 | p99 | repairs | **3,000:** B | p50 | p99 | repairs |
|---|---|---|---|---|---|---|---|---|
| 10 ms | 9.75 | 0.75 | 1.08 | 383 | 9.48 | 1.23 | 1.68 | 107 |
| 20 ms | 8.33 | 0.74 | 1.06 | 190 | 8.39 | 1.29 | 1.87 | 129 |
| **40 ms** | 7.46 | 0.85 | 1.18 | 180 | 7.73 | 1.40 | 1.78 | 202 |
| 80 ms | 6.92 | 0.94 | 1.46 | 256 | 7.34 | 1.51 | 2.01 | 371 |

Every batch pays for frames in both directions, and a longer one packs its IDs tighter. Each hop waits half an interval. There
is no sharp optimum: 20 ms buy 0.1 s of the median for 0.7 to 0.9 B, and 80 ms save 0.4 to 0.5 B for a quarter of a second at
p99. **40 ms** is the shortest that keeps overhead under 8 B.

## Settling

How old a slice must be before probes cover it. It is learned: 0.7 s more than the age by which 90% of arrivals have come. ([Since then](cpu.md#the-second-round) it also
waits up to a second for the rest.)

| `TRIAL_SETTLING_SECONDS` | **120:** B | p50 | p99 | repairs | **3,000:** B | p50 | p99 | repairs |
|---|---|---|---|---|---|---|---|---|
| 1 | 7.77 | 0.85 | 1.40 | 341 | 8.26 | 1.37 | 1.88 | 992 |
| **Learned** | 7.46 | 0.85 | 1.18 | 180 | 7.73 | 1.40 | 1.78 | 202 |
| 2 | 7.46 | 0.84 | 1.14 | 198 | 7.69 | 1.38 | 1.82 | 208 |
| 3 | 7.31 | 0.85 | 1.17 | 218 | 7.47 | 1.38 | 1.92 | 70 |
| 5 | 7.29 | 0.85 | 1.18 | 191 | 7.01 | 1.38 | 1.83 | 25 |

At 1 s the repair races the flood, and pays for it. Otherwise, longer looks simply better, because with a healthy flood far
fewer than 1% of transactions wait for the repair, so p99 cannot see the delay. (On 3,000 nodes the saving is also flattered:
in so short a run, few slices have reached the age of 5 s.) The price shows once the repair has work, as with `short_id_bits=16`
on 120 nodes:

| Delay | B | p99 | Slowest |
|---|---|---|---|
| 1 s | 6.94 | 2.17 | 5.68 |
| **Learned** | 6.69 | 2.57 | 7.06 |
| 2 s | 6.51 | 2.65 | 7.01 |
| 3 s | 6.52 | 3.43 | 10.73 |
| 5 s | 6.54 | 5.37 | 14.38 |

From 2 s on, each second of delay is nearly a second more for whatever the flood missed. A fixed 2 s does as well as learning
in all these runs, and would be simpler. Learning stays because at 60,000 nodes the flood's *median* to the last node is 2.06 s,
where a fixed 2 s should behave as 1 s does here. That is reasoned, not measured.
