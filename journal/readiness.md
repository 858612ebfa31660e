# When a node may say that it is ready

**The problem.** After a pause at 70,000 tx/s a node [twice said that it was ready](../docs/results-scale.md) while it lacked
transactions. That was after [a first repair](healing.md#ready-too-soon) of the same fault, and only runs of real processes could
show either, since the simulator did not judge `ready`. Now it does.

## What was wrong

Each of these has a story in `protocol/tests/stories/readiness.rs` that fails on the old code.

- **A probe was dated by when it was handled.** One that had waited in a socket through the pause, and was read late, passed for news.
- **The first peer to speak decided.** The median was over those that had sent a probe, which after a pause may be one.
- **Peers that dialled in could outvote the rest**, either way. Clocks and overload already went by the outbound peers alone.

One more was found by reading, and has no test: the 13 s in which equal counts are not believed ran from the return, so a long
catch-up used them up. They now run from when the node last lacked much.

Which of these struck the real run is not known. The simulator has no processors to saturate, and the old code passes
`tenfold-stall.toml` there with seeds 1 and 3.

## How to date a probe

| | |
|---|---|
| Compare its bounds with the node's own clock | A peer whose clock is a minute ahead is believed at once, and one behind keeps the node waiting a minute. Only reasoned about |
| Ask each peer something after the return, and believe what comes after the answer | Exact, but a new message and state for it. Only reasoned about |
| **Read each peer's clock from its probes, and carry the last reading over the pause** | Chosen. No clocks need agree. It errs late, by up to a second |

## Runs

| | `ready` |
|---|---|
| `tidewire sim scenarios/churn.toml --rate 500`, seeds 1 and 2 | Kept in 214 and 223 returns |
| `tidewire sim scenarios/churn.toml --seed 3`, at the full rate | **Broken 3 times**, first at 178 s by one transaction. Every other verdict was kept |
| `tidewire testnet scenarios/churn.toml --nodes 40 --outbound 12 --rate 500 --seed 1`, machine overloaded | Kept in 193 |
| `tidewire sim scenarios/tenfold-stall.toml`, at `5c586b3` | Kept with seed 1. **Broken once with seed 3**, by 4 transactions |

Those were before [the next repair](#ready-in-the-middle-of-a-heal).

The real run broke `flat`: the largest node went from 33 MB to 43. I feared a leak. But the memory of recent short IDs is bounded by
count, and at 500 tx/s takes 456 s to fill. Without faults a node's heap grew to 11 MB in six minutes and stayed there for the last two,
and at 10,000 tx/s it was level after 40 s. That accounts for only part of the rise, and I have not shown what the rest is.

With `ready` judged, the search for bugs broke it in 17 of its first 335 seeds before the change, and in 16 after. I read the faults of
fifteen. In each the pause was under the 2 s that a node notices, or half of the nodes or more were down, cut off or just wiped. The verdict
asks for what most nodes hold, even if they are down, so the search leaves it out. A bit in each probe that says whether its sender
has itself caught up would help where most peers come back together, and was not built.

## Ready in the middle of a heal

The break in `tenfold-stall.toml` came back at `5c586b3` with a trace of each witness's last probe. The one in `churn.toml` did not, there
(276 s were run) or at `efe1ccf` (470 s), so its cause is inferred. But `--nodes 24 --outbound 8` with seeds 1 to 5 broke `ready` six times.
All seven traces tell one story:

1. Another fault had kept some transactions at their origin, and they were now spreading, a few at a time.
2. The node held some of them back as latecomers, as its peers did, so no digests agreed and its own count was the larger.
3. The 13 s of wariness ran out. From then on latecomers excused any difference, and at the next probes the node was ready.

The 13 s were meant for wrong clocks, but in the full `churn.toml` about a quarter of all returns ended that way. Of my other guesses, none of the
traced transactions was near expiry or too new for the zones.

Now each transaction from before the return that comes by repair or mention keeps the node wary for 6 s more, and voids what the witnesses
said before it. Anyone can make up old transactions, so this ends after 30 s. No message changed. Only reasoned about: a longer wariness for
all, which every network with wrong clocks would pay at each start; and a veto for any one witness, which a liar could use.

| Those five runs, at `efe1ccf`, cut short by a time limit | Broken | Ready after: median | p90 | Worst |
|---|---|---|---|---|
| Before | 6 of 626 returns | 14.5 s | 16.5 s | 21.6 s |
| With the repair, and run further | 0 of 728 | 16.5 s | 25.7 s | 36.5 s |

The times are of the 589 returns that were judged both times. With the repair, `tenfold-stall.toml --seed 3` at `5c586b3` keeps `ready`. Its
six nodes are ready 21 to 22 s after the pause, where four had been after 14 s. The full `churn.toml --seed 3` at `efe1ccf` passes with it, in 214
returns, though it had not broken there without it either.

## What no node can know

I traced five of the search's seeds. None is mended by this, and the search still leaves `ready` out.

- **What only absent nodes hold.** In seeds 7 and 14 nearly every holder was paused or down, and the verdict counts those.
- **What most of its witnesses lacked at their last probe**, which at 2,000 tx/s may be 1.75 s old. In 5 and 293 the only nodes that had
  kept the transactions had come back under half a second before. Simulated, `churn.toml` has not shown this since the repair.

In seed 109 the pause lasted 0.7 s, and the node, which was ready before it, did not notice.

## On real processes

With the repair, `churn.toml` at 32 links broke `ready` three times in four runs of about 210 returns each, and at 8 links not at all in one. The verdict now names the
origin of what was lacking, which has been seen once: a single transaction, whose accepting node had come back from a fault of its own 5.6 s earlier, on an
overloaded machine. That fits the second case above, but one trace does not prove it, and the checker's excuse of 3 s was left as it is.
