# The release beside its two baselines

**Status:** a record of 0.2.0.

- **The problem.** Each change had been measured on its own build and machine, and none beside `ac8c8c6`, the first version that worked.
- **The choice.** One machine, one harness, and the builds in turn. [The archive](../../results/archive/0.2.md#one-machine) has the main figures, and this file has every other run.
- **The number.** `fc53bb51` heals in 25 to 33 s, where `c1710f9c` took 48 s once and otherwise did not heal. **Wrong clocks with repeats still collapse a crowded network.**

The cases are those of `results/compare.sh` at the tag `v0.2.1`. All but `rate` ran two at a time, on the two halves of 32 cores. Nodes were release builds, and the harness had thin LTO.
The release differs from `fc53bb51` by the three fixes up to `8b192a38`, which were not measured.

## Wrong clocks and repeats

120 nodes shared 16 cores with the rig. Without these clients, the nodes take under six of them. The cause was not traced, and the case was not run on 32 cores.

| 7,000 tx/s | p99, s | Never accepted | CPU, µs | Overhead, B |
|---|---|---|---|---|
| `c1710f9c`, seed 1 | 54.0 | 11% | 64.9 | 82 |
| `fc53bb51`, seeds 1 to 3 | 61.9, 53.1, 56.2 | 22, 23, 22% | 64.9, 59.6, 64.9 | None given, 73, 67 |

With seed 1, six nodes of `fc53bb51` were incomplete at the deadline. The first reported had a digest of one payment fewer than the list read after it, as a late node has.
At 1,000 tx/s one pair of runs passed, with 31.3 µs against 17.0, 26.1 B against 8.9, and 1.15 s against 1.08.

## The highest rate

Each row is one round, in the order of the runs. A baseline went up a step after a run that held, and down after one that did not.
To hold is to be complete, with at most 0.1% `busy`, and 5 s at p99 from the first submission. Cells have the rate, that time, and the CPU.

| Seed | `ac8c8c6` | `c1710f9c` | `fc53bb51` |
|---|---|---|---|
| 1 | 100,000: **incomplete**, 19.0 µs | 100,000: **6.7 s, 3.6% `busy`**, 9.6 µs | 250,000: **incomplete, 32% never accepted**, 10.2 µs |
| 2 | 75,000: 0.99 s, 12.0 µs | 75,000: 1.03 s, 8.2 µs | 250,000: **incomplete, 18% never accepted**, 9.6 µs |
| 3 | 100,000: **incomplete**, 13.5 µs | 100,000: 4.52 s, 5.0 µs | 250,000: 0.82 s, 4.5 µs |
| 4 | 75,000: 0.68 s, 6.2 µs | 150,000: **36% `busy`**, 7.9 µs | 300,000: **5.96 s, 0.45% `busy`**, 6.0 µs |

These were a fresh virtual machine's first runs, and every build took more CPU in the first two rounds. Its memory should have been touched beforehand, since [the host's page faults](cache-misses.md#wrong-guesses) have done that before.
That is only a likely cause, so the failures count.

## The rest

- **Heals.** The harness called all six runs of seeds 1 and 2 overloaded. Those ran side by side, with their heals about 8 s apart. Seed 3 ran beside other cases, and was not overloaded.
  CPU over the run was 20.9 to 21.9 µs for `ac8c8c6`, 13.6 to 16.0 for `c1710f9c`, and 9.1 to 9.8 for `fc53bb51`. The worst node's memory was 84 to 90, 116 to 129, and 99 to 109 MB.
- **The surge's overhead** was 5.2, 4.3 and 4.7 B, against 5.9 for `c1710f9c`. With the outage it was 6.4, 6.0 and 5.1 B, against 13.3.
- **The copy,** once on 16 cores: 1,133,000 a second, for 2.05 + 1.31 µs. The last half minute came in 0.7 s, and the peers' p99 went from 193 to 166 ms.
- **Not measured.** The four heals with chains never started, because their command lacked `load.children_first=0`. No time was left for the heal on 12 cores,
  nor for `c1710f9c`'s second and third seeds outside the steady load, the heal and the highest rate.
