# Measuring at full size

The store had only been measured without a node around it, and no network beyond the peak. The figures are in
[results-scale](../docs/results-scale.md). This is how they were got, and what they changed.

## Two hours in five minutes

Filling a node through its API would take two hours, since it refuses old stamps. So `tidewire-scale` writes the history through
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

## What is still wrong

The one 60 s run at 70,000 since then collapsed. It needed 64 GB, over twice what had been touched before it, and the host made the
machine wait for 110 s of CPU in all, against 3 s in the passes at 50,000 and 60,000. That may be what set it off, but I have not shown so.

What followed is the node's own doing. It skipped 8.9 million announcements and dropped 330,000 parked children, while only 4.9% of
answers were `busy`. My reading, from the counters and the code: a feed whose parked children pass 8 MB is ignored, which at this
rate takes under a second; what is skipped orphans more children; and [overload](overload.md) does not take that for a sign, so the
load goes on. The things to try are a run on memory that has been touched, and counting a crowded feed as being behind.
