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

## From 0.3.0 to `7f5de14d`

**At the peak the fixes cost 6 to 9% more processor time, and no delay. At 200,000 tx/s through an outage the rate held in two runs of three, where 0.3.0 held it in all three.**

`c97b223f` (0.3.0) and `7f5de14d` ran in turn, three times each, on a virtual AMD EPYC with 32 cores and 128 GiB, with seeds 731401 to 731403. Each had thin LTO, 16 codegen units and its own harness.
The pools were on tmpfs, so syncs are counted, but **what they cost on a disk was not measured.** The processors waited for the host for 36 s in all in the second round of 0.3.0, for 9 s in the third of `7f5de14d`, and for under 1.4 s in the others.

### The peak

`tidewire-lab testnet scenarios/peak.toml --warm-up 5s --duration 15s --data-dir /dev/shm`: 120 nodes with 32 links, at 7,000 tx/s. All six runs passed, with no `busy`.

| | 0.3.0 | `7f5de14d` |
|---|---|---|
| Delivery at p99, s | 1.05, 1.15, 1.10 | 1.06, 1.13, 0.99 |
| An OK at p50 and p99, ms | 4 and 8 in each | 4 and 8 in each |
| Overhead, B | 4.72, 4.60, 4.72 | 4.40, 4.59, 4.73 |
| Processor, µs | 8.22, 8.97, 8.69 | **8.98, 9.52, 9.36** |
| Syncs of all nodes | 66,288, 66,406, 65,897 | **69,185, 69,169, 68,680** |
| The largest node, MB | 67.9, 68.7, 67.5 | **76.4, 69.2, 70.1** |

### A surge with an outage

`tidewire-lab testnet scenarios/surge-outage.toml --rate 200000 --nodes 12 --data-dir /dev/shm`. Each node's status was also read about twice a second. The harness called no run overloaded.

| | 0.3.0 | `7f5de14d` |
|---|---|---|
| Broken, seed 731401 | None | `overhead` |
| Seed 731402 | `overhead` | `overhead` |
| Seed 731403 | `overhead`, `heal`, `behind` | `overhead`, **`busy`, `refusal`, `accepted`, `end-to-end`** |
| `busy`, % of answers. The limit is 0.1 | 0, 0, 0 | 0, 0, **1.44** |
| Never accepted, % | 0, 0, 0 | 0, 0, **1.12** |
| Delivery at p99, s | 1.23, 1.84, 1.07 | 1.22, 1.81, 1.44 |
| From making at p99, of those accepted, s | 2.13, 2.63, 1.83 | 2.11, 2.41, 2.88 |
| An OK at p99, ms | 652, 595, 712 | 674, 472, 878 |
| Overhead, B. The limit is 8 | 7.13, **10.36, 8.15** | **10.69, 8.99, 9.62** |
| Heal, s. The limit is 30 | 18.3, 22.6, **37.0** | 28.7, 20.3, 29.2 |
| Processor, µs | 5.72, 6.62, 5.82 | 6.23, 6.21, 6.68 |
| Syncs of all nodes | 18,323, 17,838, 18,280 | 18,713, 18,612, 17,875 |
| The largest node, MB | 891, 787, 920 | **1,018, 882, 1,061** |

The largest node is 12 to 15% larger in all three pairs. The ranges of overhead, the heal and processor time overlap.

The run that failed had 71,906 answers of `busy`: 12,000 with "the node is short of processor time", and 59,906 with "too many submissions are waiting for their parents". It also had 175,051 of `missing_parents`, where the others had at most 52.
A third of a burst had been answered `busy` on a recent build. No whole run came near that, but shares were not counted for each second or node.

**The cause was not traced, and what follows comes from reading the code.** The first message means that a batch waited 0.9 s for the relay's thread, a limit that 0.3.0 has too.
The children of the refused payments would then wait in vain and fill the room for waiting submissions, which would explain the other answers.
An OK takes 0.5 to 0.9 s at p99 in both builds, so either is near that limit, and a little more work or a slow host may cross it. One run cannot tell those apart, and the host did hold that round up.
If it is the code, look first at `9e924141`, which lets that thread [release more orphans](releasing-orphans.md) between two batches.

### The API

A lone node on three cores was driven by a Python script, which is not in the repository, with payments of 400 B. The figures are the processor time of all its threads, from `schedstat`, in µs for each payment, and for followers for each payment and follower.

| | 0.3.0 | `7f5de14d` | Medians |
|---|---|---|---|
| 30,000 single submissions on 100 connections | 30.3, 43.0, 35.1 | 42.5, 34.8, 38.0 | +8% |
| 200 batches of 1,000 | 3.40, 3.35, 3.10 | 4.04, 3.12, 3.41 | +2% |
| A stream of 200,000 | 3.22, 3.45, 3.38 | 4.38, 3.45, 3.79 | +12% |
| A stream of 1,500, each after the last one's answer | 190, 206, 192 | **285, 231, 243** | **+27%** |
| The feed with bodies, as lines | 0.94, 1.22, 0.93 | 1.39, 1.04, 1.31 | +39% |
| The same, binary | 0.64, 0.74, 0.59 | 0.62, 0.69, 0.61 | -3% |
| 500 followers of 150 payments | 20.5, 23.2, 21.1 | 25.8, 19.9, 21.9 | +4% |

These are short and noisy. Only the stream that goes one by one is clearly beyond the spread. The likely cause, not profiled, is `5dc828bf`, which rewrote streams and feeds to [borrow memory before they take it](memory-for-clients.md).
