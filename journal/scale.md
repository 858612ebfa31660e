# Measuring at full size

The store had only been measured without a node around it, and no network beyond the peak. The figures are in
[results-scale](../docs/results-scale.md). This is how they were got, and what they changed.

## Two hours in five minutes

Filling a node through its API would take two hours, since it refuses old stamps. So `tidewire-lab scale` writes the history through
the store, on a clock that starts a lifetime ago and runs until it catches up, and starts real nodes on the result. Sealed segments
are never written again, so three nodes share one copy by hard links. The price is that they share a page cache too, and that only
the last to delete a segment frees it. The tool keeps its own digests of what it made, so a fast but wrong node fails.

Full and empty pools run at the same time, because [runs one after another mislead](cpu.md#measuring).

## A late node's disk: 1.6 times the bodies

With a lifetime of 60 s, a node that joined late reached 1.59, and 1.61 with stamps far ahead, against an aim of 1.4. A segment ended
after a 16th of a lifetime by the clock, but catching up crosses a lifetime in seconds. So history lay in segments of 64 MiB, each a
third of that pool, and rewriting one needs a second copy for a moment. That is by reckoning, which gave 1.62.

The other options were only reasoned about. A longer lifetime would hide it, and small networks would still have it. Limiting every
segment to a 16th of the pool would make every young node seal every second or so. What I chose (`b813371`) ends a segment when it
reaches into a 16th of a lifetime's slices. It must also be a 16th of the pool, so scattered stamps cannot make many files, and
a large pool is not affected. The same commit lets the dead take a tenth of the living, not an eighth; I did not measure the two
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

The first 60 s run at 70,000 after that collapsed. It needed 64 GB, over twice what had been touched before it, and the host made the
machine wait for 110 s of CPU in all, against 3 s in the passes at 50,000 and 60,000. That may be what set it off, but I have not shown so.

What followed is the node's own doing. It skipped 8.9 million announcements and dropped 330,000 parked children, while only 4.9% of
answers were `busy`. My reading, from the counters and the code: a feed whose parked children pass 8 MB is ignored, which at this
rate takes under a second; what is skipped orphans more children; and [overload](overload.md) does not take that for a sign, so the
load goes on. The things to try are a run on memory that has been touched, and counting a crowded feed as being behind.

### That reading was mostly wrong

On touched memory six runs of six passed. A pause brings the trouble back in the simulator, with ten nodes. I built both remedies
before looking at which limit was being hit: parking and the catch-up window that grow with the flood (`55fdb63`), and a vote of
"behind" after five seconds of ignoring feeds (`65926cc`). With three nodes paused for 3 s, two seeds gave **the very same figures** with and
without them. With six paused for 5 s the backlog stayed just as high. Most skipped announcements are harmless, too: by reckoning they
are what piled up during the pause, beyond what may be requested at once.

The counter that I had passed over was `refused_work`. A request for a parent is charged for its whole slice. At ten times the rate there
are more requests and each costs ten times as much, so honest peers empty the commons of `effort.rs`. Their trades are then refused, and their
requests answered with nothing, for which they drop the parked children. `4f3e93f` lets that allowance grow with the flood as well.

    tidewire-lab sim scenarios/tenfold-stall.toml --seed N --set 'drain="3s"'

| Before (`1d0bd6f`) / with all three | Work refused | Children dropped | Heal, s | Backlog afterwards |
|---|---|---|---|---|
| Seed 2, three paused for 3 s | 2,413 / 0 | 13,029 / 1 | 17.8 / 13.2 | Falls slowly / falls |
| Seed 3, as the file is | 3,641 / 0 | 5,839 / 6 | 14.0 / 10.3 | Grows to 318,000 until the load ends / back to normal in about 12 s |
| Seed 4, three for 3 s, `load.chains=0.3` | 8,410 / 1,089 | 211,215 / 0 | 19.1 / 7.0 | Stays near 300,000, with 18% `busy` / falls to a third of its peak, with none |

All six fail by that short drain, which was there to save time; seed 3 passes with the usual one. The vote changed nothing in any run, and
`13824f2` took it out. The larger parking changed only the run with chains, and was not measured apart from the allowance after that.
Doubting a peer for 10 ms instead of 3 s shortened two heals by 0.5 and 2.6 s, and was not kept, since attackers would gain by it.

The limits follow what the flood has got *admitted*, so orphans cannot raise them. Under 10,000 tx/s they are as they were.

### Still wrong

- On real processes a stall of half the nodes at 70,000 [still fails](../docs/results-scale.md#with-a-stall), with the machine full.
- A network that lives on the repair for some other reason still takes that for a heal, and does not say `busy` for up to a minute.
- Finding a parent in the index, instead of going through its slice, would remove the cost rather than allow it. That was not built.
