# Letting the compiler optimise by a profile

**Status:** current.

- **The problem.** [A node's profile is flat](cpu.md), and its code always starts with cold caches. No change to the code gained more than a few percent.
- **The choice.** Fat LTO in every release build. Profile-guided optimisation is on offer as [`deploy/build-profiled`](../../deploy/build-profiled), but is not the default: it needs a tool that Rust does not install, and two slow builds.
- **The number.** Fat LTO saves 5 to 13% of the CPU. A profile saves 5 to 9% more in small networks, but **only 1% showed among 120 nodes.**

The figures are of the first design, in [pairs](measuring-cpu.md).

## Link-time optimisation

One codegen unit alone gained nothing. With fat LTO it gained 13%, 5% and 5% in three pairs, but a rebuild took 2 minutes and not 35 s, so at first I left it out. That stopped mattering once the dev profile was optimised.

## A profile

The first build was trained by hand, and the second by the script. That cannot record values, such as the sizes of copies, since the test network kills its nodes. These are µs for each transaction, in pairs C and D:

| | `cb70f8b` | Profiled | And huge pages |
|---|---|---|---|
| First build, peak | 7.72, 7.76 | 7.06, 7.16 | 6.98, 6.78 |
| First build, heal | 9.04, 10.53 | 8.30, 9.96 | 7.83, 9.57 |
| Second build, peak | 5.71, 7.21 | 5.29, 6.72 | 5.36, 6.64 |
| Second build, heal | 9.25 | 8.63 | 8.22 |

The profiled builds also had [a faster growth of the index's tables](cpu.md#what-was-kept). With the first, the thresholds for `mmap` and trimming were raised along with [huge pages](allocator.md).

Three of these small heals broke a promise. Two were among four networks on the 8 cores, without a profiled build, and I did not keep their
reports. The third broke `storm` (3.8) with no duplicates, probably at a node on the clients' side, which has next to nothing to gain.

## Not confirmed at full size

On an idle machine of 32 cores, I alternated a plain build of `7b1c108` with a profiled one of `033d43b`:

    tidewire-lab testnet scenarios/peak.toml --warm-up 6s --duration 20s --data-dir /dev/shm

| | CPU, µs: the warm-up | three runs | median | Last node, p99, s |
|---|---|---|---|---|
| `7b1c108` | 11.99 | 10.05, 9.68, 8.93 | 9.68 | 1.52, 1.41, 1.40 |
| `033d43b`, profiled | 8.70 | 9.98, 9.18, 9.55 | 9.55 | 1.46, 1.77, 2.01 |

That is 1% less, where one build's runs differ by 12%. The later commit also changes the flood and the repair, so this does not isolate the build.

## Again on later code

Both builds had thin LTO, and were trained as the script does it, with a shorter run. Networks of 13 nodes ran side by side on Kestrel's acceptance rig, on three cores of an AMD Zen 5.
The profiled one took 4.61 and 4.76 µs, against 5.26 and 5.47. It was not tried among 120 nodes, nor against fat LTO.
The profile takes 9 MB and fits one version of the compiler, so it is still not part of the ordinary build.
