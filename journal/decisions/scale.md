# Measuring at full size

**Status:** current.

- **The problem.** A full pool takes two hours to fill through the API, which refuses old stamps. So the store had been measured only without a node around it, and no network beyond the peak.
- **The choice.** `tidewire-lab scale` writes the history through the store, on a clock that runs fast, and starts real nodes on the result.
- **The number.** Two hours of history are written in five minutes. The first runs found that a node which joined late used 1.6 times the size of its transactions on disk. That is now 1.35.

## Two hours in five minutes

The figures are in [the archive](../../results/archive/scale.md). Sealed segments
are never written again, so three nodes share one copy by hard links. The price is that they share a page cache too, and that only
the last to delete a segment frees it. The tool keeps its own digests of what it made, so a fast but wrong node fails.

Full and empty pools run at the same time, because [runs one after another mislead](measuring-cpu.md).

## A late node's disk: 1.6 times the bodies

With a lifetime of 60 s, a node that joined late reached 1.59, and 1.61 with stamps far ahead, against an aim of 1.4. A segment ended
after a 16th of a lifetime by the clock, but catching up crosses a lifetime in seconds. So history lay in segments of 64 MiB, each a
third of that pool, and rewriting one needs a second copy for a moment. That is by reckoning, which gave 1.62.

The other options were only reasoned about. A longer lifetime would hide it, and small networks would still have it. Limiting every
segment to a 16th of the pool would make every young node seal every second or so. What I chose (`b813371`) ends a segment when it
reaches into a 16th of a lifetime's slices. It must also be a 16th of the pool, so scattered stamps cannot make many files, and
a large pool is not affected. The same commit lets expired records take a tenth of the live ones' space, not an eighth; I did not measure the two
apart. Four runs then gave 1.32 to 1.35.

## Ten times the peak: a wrong guess

The first runs at 70,000 tx/s failed, at 11.6 µs a transaction. The store keeps 8 MB of recent bodies, a quarter of a second at that
rate, and peers ask a round trip later. I was sure that reading and hashing them again for each peer was the cost, and kept a whole
second, in up to 32 MB (`d260dc7`).

| `tenfold.toml --duration 20s --seed 1`, in this order | CPU, µs | Cores: `reader` | `store-writer` | Memory, MB |
|---|---|---|---|---|
| Without, first on a fresh machine | 9.36 | 0.5 | 4.6 | 110 |
| With | 7.04 | 0.0 | 1.5 | 120 |
| Without | 7.02 | 0.3 | 1.4 | 92 |

The first two rows alone would have shown a gain of a quarter. But that was the virtual machine touching its RAM disk's memory for
the first time. The reads were 2% of the nodes' CPU, so I took the change out. Why the first runs cost so much more than the last row is
not separated: they were on fresh memory too, and came before fat LTO and the cheaper digests of `399f426`.

## The collapse

This was the first design (`d40050c`). **The lesson:** see which limit is being hit before building a remedy.

The first 60 s run at 70,000 tx/s collapsed: nodes skipped 8.9 million announcements and dropped 330,000 orphans, while only 4.9% of answers were `busy`. The host may have set it off, by stalling the machine
for 110 s of CPU over fresh memory, since six of six later runs passed. But a pause brought it back in the simulator.

I blamed the limit on orphans, and built two remedies: limits that grow with the load (`55fdb63`), and saying `busy` when they are hit (`65926cc`). Two seeds gave **the very same figures** with and without them.
The counter that I had passed over was `refused_work`. A request for a parent was charged for its whole slice, so at ten times the rate honest peers emptied the shared token bucket for CPU. `4f3e93f` let that grow with the load too.

    tidewire-lab sim scenarios/tenfold-stall.toml --seed N --set 'drain="3s"'

| Before (`1d0bd6f`) / with all three | Work refused | Orphans dropped | Heal, s | Backlog afterwards |
|---|---|---|---|---|
| Seed 2, three paused for 3 s | 2,413 / 0 | 13,029 / 1 | 17.8 / 13.2 | Falls slowly / falls |
| Seed 3, as the file is | 3,641 / 0 | 5,839 / 6 | 14.0 / 10.3 | Grows to 318,000 until the load ends / back to normal in about 12 s |
| Seed 4, three for 3 s, `load.chains=0.3` | 8,410 / 1,089 | 211,215 / 0 | 19.1 / 7.0 | Stays near 300,000, with 18% `busy` / falls to a third of its peak, with none |

All six fail by that short drain, and seed 3 passes with the usual one. The second remedy changed nothing, and `13824f2` took it out. Shorter penalties for peers saved 0.5 and 2.6 s in two heals, and were not kept, since attackers would gain.
On real processes, a stall of half the nodes at that rate still failed.
