# What the fixes cost together

**Status:** current.

Each [bug's file](../README.md#bugs) has the cost of its own fix. This is `4d7d72a` beside `b78c7ed`, which has all but the last few fixes, on
[Kestrel's rig](../../results/archive/rig.md): 120 real nodes at 7,000 tx/s, `rig tidewire --tmpfs`. The figures are medians of three runs each, made in turn on 32 idle cores. All twelve passed.

| | 32 links, before | After | 8 links, before | After |
|---|---|---|---|---|
| Overhead | 4.90 B | 5.01 B | 4.80 B | 4.75 B |
| At listeners | 9.39 B | 9.91 B | 9.50 B | 9.47 B |
| p99 | 1.10 s | 1.13 s | 0.98 s | 0.92 s |
| CPU for each transaction | 6.18 µs | 7.25 µs | 6.24 µs | 6.71 µs |
| Memory | 39.5 MiB | 39.9 MiB | 38.8 MiB | 39.1 MiB |

The CPU is up by 8 to 17% at the median, though the ranges overlap.

A heal costs clearly more. With `--nodes 60 --outbound 8 --partition 5,90,0.5`, where all six runs passed too:

| | Before | After |
|---|---|---|
| The median node heals in | 9.7 s | 14.8 s |
| The last one, of 30 s allowed | 18.0 s | 21.7 s |
| Overhead | 7.41 B | 10.80 B |
| CPU for each transaction | 10.4 µs | 15.0 µs |

## Later, with faults

`4d7d72a` beside `a6e6f50`, in the same way. That is before the last fixes to the store, the stop and the debts.

| | 32 links, before | After | 8 links, `--crash-every 2 --pause-every 5`, before | After |
|---|---|---|---|---|
| Overhead | 4.94 B | 4.89 B | 5.44 B | 5.51 B |
| p99 | 1.06 s | 1.04 s | 3.38 s | 2.85 s |
| CPU for each transaction | 6.10 µs | 7.17 µs | 6.55 µs | 7.09 µs |
| Memory | 39.3 MiB | 40.7 MiB | 39.7 MiB | 40.7 MiB |

All twelve passed. With `--nodes 100 --outbound 8 --partition 5,90,0.5` the machine ran out of processor time in all six runs, so the rig gave no verdict. Overhead was 7.98 B before and 9.48 B after,
and CPU 9.6 µs and 13.7 µs. In one of the three runs after, the last node took 31.2 s to heal, which none did before: the fixes have made [T7](../bugs/open/T7-heal-short-of-processor-time.md) more likely.

## At the end

`4d7d72a` beside `be8600c`, which lacks only the fixes of W52 and H34, in the same way.

| | 32 links, before | After | 8 links, crashes and pauses, before | After | 100 nodes, 90 s partition, before | After |
|---|---|---|---|---|---|---|
| Overhead | 4.93 B | 4.84 B | 5.67 B | 5.84 B | 7.52 B | 9.12 B |
| p99 | 1.04 s | 1.15 s | 3.07 s | 2.85 s | | |
| CPU for each transaction | 5.95 µs | 6.89 µs | 6.41 µs | 8.01 µs | 9.5 µs | 11.7 µs |
| Memory | 39.3 MiB | 40.7 MiB | 39.6 MiB | 41.2 MiB | 67 MiB | 70 MiB |

The first twelve runs passed. In all six with the partition the machine ran out of processor time, so the rig gave no verdict, and its times are only a guide: the median node healed in 12 s before and 18 s after,
and the last in 22 to 27 s before and 24 to 25 s after. With 32 links and less processor time, [a heal is much worse than before](../bugs/open/T37-long-heal-collapses.md).

An overload was run beside `f97a773`, with `--nodes 30 --outbound 8 --seconds 20 --rate 120000`, on a machine that lost time to others. The rig's generator lagged in all six runs, so there is no verdict either.

| Seeds 1, 2 and 3 | Before | After |
|---|---|---|
| p99 | 11.3, 47.6, 46.6 s | 11.7, 11.6, 29.6 s |
| Never accepted | 18, 27, 23% | 25, 29, 30% |
| Failed `complete` | Seeds 1 and 2 | Seed 1, where the first report was of a digest smaller than the list read after it |

## The last fixes

`7837c82` beside `a518355`, with `--nodes 60 --outbound 8 --seconds 12`, on 20 cores while others were in use. Medians of three runs each, in turn, which all passed:
overhead was 4.89 B before and 4.77 after, p99 0.93 and 0.95 s, CPU 9.9 and 10.3 µs, and memory 36.7 and 36.9 MiB. The ranges of the last three overlap.

## Answers

The other cost is time in which a node [answers 503](../bugs/closed/W1-denials-while-behind.md), where it used to deny. After a peer has died for good, that can last [until expiry](../bugs/closed/T33-unproven-for-a-lifetime.md).

## The fixes after `16d6c9c3`

`16d6c9c3` and `b07fbd59` ran in turn on 32 quiet AMD EPYC cores, three times each: 120 nodes with 32 links, 7,000 transactions a second for 20 s, on tmpfs. The uneven load had a kill every 4 s, a pause
every 5 s, a tenth of clients with wrong clocks, and a tenth of payments sent to several nodes. Every run kept every promise that it checks, and no difference is beyond the spread.

| | `16d6c9c3` | `b07fbd59` |
|---|---|---|
| Steady (seed 90109): p99, s | 1.05, 1.09, 1.06 | 1.06, 0.93, 0.94 |
| Overhead, B | 4.68, 4.71, 4.69 | 4.71, 4.58, 4.69 |
| CPU, µs | 8.4, 6.2, 5.8 | 6.1, 5.8, 6.5 |
| Uneven (seed 90110): p99, s | 3.26, 2.64, 3.00 | 2.28, 3.28, 3.21 |
| Overhead, B | 10.3, 11.5, 10.2 | 9.5, 10.6, 10.6 |
| CPU, µs | 10.4, 10.4, 9.9 | 10.0, 10.2, 11.3 |

Those runs measure no absences and no syncs, which is where [the refusals](every-peers-no.md) and [the wait for a peer's sync](synced-before-said.md) cost. A heal was not timed.

## From `16d6c9c3` to `62bd94de`

The same two loads, alternately on 32 quiet cores, with seeds 140501 to 140503. All twelve runs passed.

| Load | Figure | `16d6c9c3` | `62bd94de` |
|---|---|---|---|
| Steady | Overhead, B | 4.79, 5.04, 4.70 | 4.76, 4.91, 4.74 |
| | p99, s | 1.12, 0.97, 0.95 | 1.09, 1.08, 1.04 |
| | Processor, µs | 8.25, 6.34, 5.90 | 6.36, 6.62, 6.28 |
| Uneven | Overhead, B | 10.47, 9.19, 8.92 | 10.16, 9.94, 7.90 |
| | p99, s | 3.28, 3.37, 2.98 | 3.62, 3.24, **4.05** |
| | Processor, µs | 11.51, 10.91, 9.49 | 11.62, 11.23, 9.48 |

The median p99 is about 10% higher under both loads, though the ranges overlap. Memory is 2% higher in all six pairs. The host held up the first run of `16d6c9c3`.
A comparison of the heal in `fleet-partition.toml` gave no figures, since its builds were given too little time. Whether that has become slower is unknown.

## From `16d6c9c3` to `fc46c1d6`

The same again, with seeds 172501 to 172503. All twelve runs passed, and the host held up the first of each commit.

| Load | Figure | `16d6c9c3` | `fc46c1d6` |
|---|---|---|---|
| Steady | Overhead, B | 4.94, 4.67, 5.01 | **5.20, 5.11, 5.06** |
| | p99, s | 1.02, 1.13, 1.17 | 0.98, 0.99, 1.08 |
| | Processor, µs | 8.82, 5.80, 6.73 | 7.00, 6.43, 6.64 |
| Uneven | Overhead, B | 10.51, 7.89, 10.02 | 7.94, 9.39, 9.08 |
| | p99, s | 4.12, 2.18, 4.22 | 3.92, 2.50, 4.01 |
| | Processor, µs | 11.14, 8.35, 10.58 | 10.26, 10.04, 9.66 |

Steady overhead is 3% higher at the median, and beyond the earlier range. Memory is 2% higher in all six pairs. The rest overlaps. [The heal](crowded-heals.md) has not become slower.

## From `16d6c9c3` to `e9b15519`

The same again, with seeds 195401 to 195403. All twelve runs passed, and the host held up the first of `16d6c9c3`. That commit still had [the wide parities](deaths-in-a-heal.md#taken-back), which are not asked for at this rate.

| Load | Figure | `16d6c9c3` | `e9b15519` |
|---|---|---|---|
| Steady | Overhead, B | 4.86, 5.10, 4.79 | 4.71, 4.71, 4.83 |
| | p99, s | 1.01, 1.03, 1.08 | 1.08, 1.15, 1.01 |
| | Processor, µs | 9.05, 6.63, 6.80 | 6.81, 6.50, 6.83 |
| | Memory, MiB | 50.3, 49.7, 50.1 | **51.9, 51.4, 51.3** |
| Uneven | Overhead, B | 10.10, 9.63, 10.79 | 8.56, 10.25, 10.88 |
| | p99, s | 3.15, 2.96, 2.17 | **4.08, 3.62, 2.49** |
| | Processor, µs | 11.60, 9.93, 11.53 | 10.97, 10.34, 10.89 |
| | Memory, MiB | 59.3, 56.6, 59.1 | **64.5, 61.7, 62.8** |

Amid faults the p99 is 15 to 29% higher in all three pairs, and memory 6 to 9%. The cause was not traced. Steady memory is 3% higher. The 3% of overhead that `fc46c1d6` showed did not repeat.

In [ordinary life](../testing.md#the-last-runs), healthy nodes refuse 2.5 to 7.5% of 404s, and 4.9 to 63.6% of digests. The heal of 80 nodes was not timed again.
