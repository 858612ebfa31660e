# Layers, and what could not be removed

**Status:** current.

The goal was a protocol of 24,000 lines without tests, with no cycle among its folders. **The cycle is gone, and the size is missed by 10,000 lines.**
`.ci/layers.py` checks the first, and gives all counts here.

## What each step did

| Step | Lines | Gain |
|---|---|---|
| At the start, at `2919f435` | 32,770 | 19 imports went up or sideways |
| Shared types and constants move down, and loose files into folders | 32,809 | Only moves. Eight such imports were left, all of `Pool` and its implementation |
| [Saved state leaves `Pool`](one-record.md) | | None is left. `Pool` has 15 methods in place of 31 |
| The checks become a machine, and read answers with the reconciler's `Findings` | | A second reader of fingerprints goes, of 79 lines. The rest is a move |
| A link has one purpose in place of four flags | 20 more | Clarity only |
| Budgets, the handover's state and the serving of pulls leave `Repair` | 30 more | Only moves. With the steps above, it has 12 fields and 52 methods in place of 23 and 79 |
| At `839590e4` | 34,259 | That includes all other work meanwhile, above all the stream for backlogs |

`Repair` still joins its machines in five files, and the relay reaches five of them through it.

## Looking for needless mechanisms

The guess was that questions to peers, the one walk, live priority and circuits had left older rules with nothing to do. It was wrong for nearly all that were tried.
Eighteen were switched off by a temporary flag, all together, and each story that then failed was bisected to its flag.
That covered the stories that take under 4 s. Eight flags also ran on most of those up to 45 s. The simulator was not used, and the stream was not yet in.

| Switched off | Stories that fail, at least | One of them shows |
|---|---|---|
| The conduit | 4 | Three nodes that one dialler joins are all synced in 9 looks of 100, and not in 100 |
| Sending strays again | 3 | A full node's payments take 274 s to leave, where the limit is 30 |
| Sending pulls elsewhere | 6 | The only holder of a backlog sends it more than about once |
| The early guess at a thin uplink | 5 | `busy` comes too late |
| Followers; arrears; the clients' ration | 3; 3; 2 | Peers of a capped or thin node fall behind |
| The test of the line | 2 | One peer of three falls behind |
| Resting peers on a thin downlink | 2 | Large transactions miss their limits on a line of one megabit |
| Being drained | 1 | The same on the way up |
| The throttle on answers | 2 | Strangers take the node beyond its cap |
| Keeping what has expired in a full pool | 2 | A newcomer whose clock is behind does not catch up |
| Walking a slice in its holder's order | 2 | A long chain under one stamp misses its limits |
| A stopping node's note of who sent what; referrals | 1; 1 | The handover to two sides; finding a free listener |
| Putting off pulls for the first hop; the handover's varying sample; tardiness | 0 | |

The last three have about 100 lines together, and stay. Tardiness guards against a wrong denial beyond a circuit, and the others were not tried on many seeds.
Among the 14 longest repeated passages, one was a true copy worth merging, of 13 lines.

So a much smaller protocol needs fewer promises, or new designs, and not tidying. The largest candidates are the rules for thin uplinks, with about 1,800 lines in `flood/uplink*` and `flood/first_hop/`, and readiness, with 5,100.

## A second pass, with the same behaviour

At `0b314b36` the protocol had 42,018 lines. The aim was to lose 1,360 by tidying alone. **It lost 1,007**, and new mechanisms added more than that meanwhile.

| Step | Lines saved | What went |
|---|---|---|
| `250de078` | 571 | Constructors that `Default` derives, getters, a range that nobody read, second copies of `Awaited` and `Tally`. The responder's four maps became one |
| `b4adb8fd` | 239 | Methods of the flood that only passed a call on to one of its parts, and all bundles of parties but one |
| `622e756c` | 95 | Parameters and tuples that the receiver can work out |
| The last | 102 | Readiness answers questions itself, in place of `Repair` passing them on. More getters |

The price is that more fields can be written from outside their module.

Sameness was shown with a temporary patch that hashed the first 100,000 outputs of each run in each of 1,117 stories. All hashes matched the base's, and so did the reports of `tidewire-lab sim search` for eight seeds.
Longer stories were not compared to their ends. The last step was compared on the first 15,000 outputs only, and not in the simulator.

What did not work:

- **Looking for copies.** Of 224 similar pairs that a tool found, 217 shared only their shape. The two Gaussian eliminations and the two caches of sums differ on purpose.
- **Shared helpers** for backoffs, numbered rings, rotations, fading peaks and paid work. Each use differs a little, so a helper costs as many lines as it saves.
- **Dropping releases before 0.2.1.** Only the old hello and a few tests of features serve them, and tests use those. 0.2.1 itself needs surveys and snapshots.
- **Showing the dialer to the relay**, in place of the methods of `Links` that pass calls on. That exposed seven private types, and was reverted.
- **One `Parties` that the relay owns.** Hundreds of lines would grow longer.
- **The wire format** is driven by tables already, and no public item was unused.

About 100 lines of the same kind are left, in `Readiness::new`, `Rate::new`, the iterators of `LinkMap`, and the getters of `RoundTrip` and of the absence.

## Why a digest's check keeps its own walk

This was reasoned from the code, and not built. A check now reads answers as the reconciler does, but still chooses its own ranges.

- A reconciler may leave parts out or put them off: during another pass, while the node is full, and near expiry. A check must finish every part within 4 s.
- It compares the flood's own slices without parities, so they always differ. [Splitting and naming those](digests-and-names.md#the-barrier) cost 89 B for each payment, against 22.
- Its parities are salted for each link. The check's one elimination serves all peers.
