# Release 0.3.0 beside its baselines

**Status:** current. It continues [final-comparison](final-comparison.md) and [predictions](predictions.md).

- **The problem.** The README's figures came from several builds and machines, and from a rig that is not in this repository. Most were of drafts.
- **The choice.** One harness, `tidewire-lab`, runs every build on the same seeds. [The page of results](../../docs/results.md) has the summary, and this page every run.
- **The number.** Beside 0.2.1, a steady load takes **11 to 16% more processor time,** the rate through an outage is a third higher, and **the heal is no faster.**

*0.3.0* is `0904830f`. The release also has the fix of W1000, which changes only when a long catch-up ends, and was not measured. *The draft* is `483dbc6d`, before the last changes to the protocol.
All builds had thin LTO. Each batch ran on a fresh virtual machine with 32 AMD EPYC cores, whose RAM disk had been filled once. Cases of 16 cores ran two at a time, and the halves were swapped for the second seed.
Triples are the delivery time at p50, at p99 and at worst. Memory is the peak at the largest node.

## Steady load

`results/compare.sh steady` and `eight-links`, seeds 9401 to 9403. 0.3.0 and 0.2.1 ran at the same time.

| Build | Links | Delivery, s | Overhead, B | CPU, µs | Memory, MB |
|---|---|---|---|---|---|
| 0.3.0 | 32 | 0.69/0.98/1.19, 0.80/1.11/1.30, 0.74/1.09/1.24 | 4.63, 4.57, 4.54 | 8.8, 9.5, 10.1 | 69, 70, 71 |
| 0.3.0 | 8 | 0.70/0.91/1.22, 0.74/0.89/1.15, 0.79/0.94/1.28 | 4.84, 4.46, 4.91 | 8.2, 8.6, 9.1 | 65, 64, 64 |
| 0.2.1 | 32 | 0.71/1.11/1.33, 0.70/1.14/1.36, 0.79/1.12/1.32 | 4.81, 4.63, 4.69 | 7.9, 8.2, 9.1 | 61, 64, 66 |
| 0.2.1 | 8 | 0.80/1.03/1.19, 0.74/0.92/1.15, 0.80/1.00/1.23 | 4.64, 4.74, 4.69 | 7.6, 8.0, 8.4 | 62, 58, 59 |
| `ac8c8c6` | 32 | 0.93/1.64/5.18, 0.90/1.29/2.05, 1.21/1.74/2.02 | 12.04, 12.33, 12.62 | 13.0, 12.5, 14.3 | 67, 35, 44 |
| `ac8c8c6` | 8 | 0.94/1.39/2.38, 1.15/1.57/3.12, 1.06/1.62/3.41 | 11.69, 11.84, 11.81 | 12.1, 13.0, 13.7 | 33, 34, 35 |

`ac8c8c6` broke a limit on overhead twice with 32 links. All else passed. The further processor time is 8% with 8 links, so part of it is for each link. It was not traced.
A rehearsal with seed 9301 and 32 links gave 1.21 s, 4.66 B and 9.5 µs for the draft, and 1.39 s, 12.28 B and 13.3 µs for `ac8c8c6`.

## Flooding

It exists only in the simulator, of `483dbc6d`. These are the same scenarios with `sim` and `--baseline`, on seeds 9301 to 9303. Its [settings](baselines.md) save bytes and spend time, so its delivery is not the best that flooding can do.

| Work | `flood`: overhead, B; p99, s | `flood-short` |
|---|---|---|
| `steady` | 1,272, 1,270, 1,278; 4.7, 4.9, 4.7 | 150, 149, 149; 3.8, 4.1, 4.2 |
| `eight-links` | 335, 333, 332; 8.2, 8.8, 8.3 | 41.2, 41.0, 41.4; 7.8, 8.0, 7.8 |
| `mesh` | 334, 333, 330; 7.3, 7.7, 8.5 | 40.8, 41.3, 40.7; 7.2, 7.4, 7.4 |

## GossipSub

`results/compare.sh mesh`. GossipSub ran in an earlier batch, on all 32 cores and seeds 9301 to 9303, with bundles. So its CPU is of another host. `ac8c8c6` was not run on this work.

| System | From making to the last node at p99, s | Overhead, B | CPU, µs | Memory, MB |
|---|---|---|---|---|
| 0.3.0 | 1.14, 1.07, 1.17 | 8.33, 8.71, 8.78 | 11.5, 11.2, 12.6 | 66, 65, 68 |
| 0.2.1 | 1.24, 1.15, 1.19 | 8.97, 8.51, 9.08 | 10.7, 11.0, 11.8 | 59, 60, 60 |
| GossipSub, lean | 0.49, 0.49, 0.52. The third was incomplete | 347, 332, 362 | 23.8, 23.1, 24.5 | 27, 28, 27 |
| GossipSub, default | 0.36, 0.34, 0.34 | 1,974, 1,937, 1,959 | 52.2, 51.1, 51.8 | 42, 39, 41 |

## Through an outage

`results/compare.sh outage`, on all 32 cores, in turn. The harness's own program runs the two nodes that lose power, so those were of 0.3.0 in the runs of 0.2.1 too.
`ac8c8c6` cannot link to them. Its victims were killed instead (`--set fault.0.kind=kill`), which is gentler, since their connections close.

| Build | Seed | tx/s | p99 from making, s | Overhead, B (limit 8) | `busy`; never accepted, % | Heal, s | Memory, MB |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 9401 | 200,000 | 2.01 | **11.63** | None | 26.1 | 743 |
| | 9402 | 200,000 | 3.30 | 7.64 | None | 17.7 | 906 |
| | 9403 | 200,000 | 1.91 | **10.49** | None | 18.3 | 870 |
| 0.2.1 | 9401 | 150,000 | 1.77 | **8.54** | None | 24.4 | 525 |
| | 9402 | 150,000 | 2.01 | 7.53 | None | 23.3 | 620 |
| | 9403 | 150,000 | 4.89 | 6.89 | **0.53**; 0.33 | 16.9 | 620 |
| The draft | 9301 | 200,000 | 2.48 | **10.53** | None | **31.4** | 963 |
| | 9302 | 200,000 | 3.86 | **8.19** | None | 17.9 | 874 |
| | 9303 | 200,000 | 2.51 | 6.91 | None | 14.8 | 711 |
| `ac8c8c6` | 9301 | 75,000 | 2.39, of those accepted | **10.71** | **1.41; 1.26** | 12.0 | 83 |
| | 9302 | 50,000 | 7.83 | **10.86** | 0; 0.50 | 7.6 | 61 |
| | 9303 | 75,000 | 2.62, of those accepted | **10.90** | **2.10; 1.28** | 9.9 | 86 |

The limit of 5 s is from the first submission, which can be later than the making. Only the two runs at 75,000 broke it. No build was tried above its row's rate. [An earlier run](a-quarter-of-a-million.md) of 0.2.1 failed at 150,000, and held 125,000 twice.

## The heal

`results/compare.sh heal`. 0.3.0 and 0.2.1 ran at the same time. **Every run failed, and the harness called each overloaded:** its 16 cores were full in the heal.

| Build | Seed | Healed in, s | Delivery at p99, s | `busy`; never accepted, % | Bytes for each gained | Overhead, B | Memory, MB |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 9401 | 36.6 | 18.1 | 0; 0.38 | 1.24 | 28.9 | 248 |
| | 9402 | 49.2 | 13.8 | 0.09; 0.78 | 1.16 | 25.4 | 241 |
| | 9403 | 40.3 | 15.2 | 0; 1.20 | 1.14 | 24.9 | 238 |
| 0.2.1 | 9401 | 36.0 | 13.4 | 0.62; 0.19 | 1.20 | 16.6 | 172 |
| | 9402 | 40.9 | 15.5 | 0; 0.69 | 1.19 | 19.2 | 161 |
| | 9403 | 41.1 | 12.5 | 0; 1.03 | 1.13 | 21.2 | 159 |
| The draft | 9301 | 43.0 | 22.9 | 0; 0.24 | 1.20 | 27.4 | 228 |
| `ac8c8c6` | 9301 to 9303 | Never | Never | Up to 0.28; 10 to 11 | 31 to 40 | 61 to 66 | 110 to 138 |

[An earlier comparison](../../results/archive/0.2.md#heals) had 29 to 36 s for a draft, and 32 to 36 for 0.2.1. Both are slower here, so the host or the neighbour on its other half explains much of that.
But the replay shows no gain in either, and takes more bytes and half as much memory again. Where this heal's time goes was not measured anew: [heal-tail](heal-tail.md) has the last trace.

## Simulated

Each is one run, with `--seed 9311 --set network.idle_cores=0.006`, on 32 cores. `b1d7e566` is 0.3.0 but for two small changes to a start and to a dialler's first samples.

| Run | Build | Result | Its cost |
|---|---|---|---|
| The peak, 60,000 nodes | The draft, and `b1d7e566` | Both 1.21/**1.52**/2.28 s, where the scenario allows 1.5 at p99. 6.03 B: 13.9 at listeners, and 2.65 at the rest | 6 minutes, 114 GB |
| A cut of 90 s, 10,000 nodes | The draft | Healed in 12.6 s, with new payments in 5.8 s at p99. **1.94 bytes for each gained.** One of 9,126 was never accepted | 9 minutes, 51 GB |
| [Real run 55](where-the-time-goes.md#256-machines), 20,000 nodes | The draft | **No result,** twice: [the simulator stopped](../bugs/open/T1100-simulator-stops-among-many-restarts.md) | 3 to 4 minutes |
| The same | `b1d7e566`, with that assertion relaxed | Below | 8 minutes, 67 GB |

```sh
tidewire-lab sim scenarios/sim-kestrel.toml
tidewire-lab sim scenarios/fleet-heal.toml --nodes 10000 --rate 70 --set network.transaction_cost=100 \
    --set network.listener_mbit=10 --set network.dial_only_mbit=2
tidewire-lab sim scenarios/fleet-twenty-thousand.toml --rate 1000 \
    --set 'fault=[{kind="kill",at="8s",lasting="3s",count=200},{kind="outage",at="10s",lasting="4s",count=78}]'
```

A cut of 60,000 would take about 300 GB. 20,000 might just have fitted, and was not tried.

| | Run 55, of an earlier draft | Simulated |
|---|---|---|
| Overhead | 14.3 B | 12.6 B |
| Delivery at p99 | 9.0 s, or 4.3 without the starved machines | 2.28 s |
| The last node has caught up after the kills | 17.8 s, and half in 3.3 | 2.8 s |
| After the loss of power | 26.1 s | 2.1 s |
| Reads | None was answered | Nodes would have refused digests for nearly all of the 30 s, and were unready for about two thirds |

**So the simulator predicts bytes to within an eighth, and the refusals after a common start. It is four to twelve times too hopeful about the last node,** since each of its nodes has a core.
The 60,000 were unready throughout their few seconds too. Their figure is for machines with room, and says nothing of reads.

## Wrong guesses

- **That the replay would show in the heal.** Its trial had taken 15 to 25 s.
- **That the first panic was a node's.** Only the end of its backtrace had been kept, and the run had to be made again for the message.
