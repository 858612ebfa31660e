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
| `tidewire sim scenarios/churn.toml --seed 3`, at the full rate | **Broken 3 times**, first at 178 s by one transaction. Not traced. Every other verdict was kept |
| `tidewire testnet scenarios/churn.toml --nodes 40 --outbound 12 --rate 500 --seed 1`, machine overloaded | Kept in 193 |
| `tidewire sim scenarios/tenfold-stall.toml`, at `5c586b3` | Kept with seed 1. **Broken once with seed 3**, by 4 transactions |

That last node was ready 0.25 s before the heal ended. I suppose that the four had only just left the node that accepted them, so that
most of its witnesses lacked them too when they probed. I have not traced it.

The real run broke `flat`: the largest node went from 33 MB to 43. I feared a leak. But the memory of recent short IDs is bounded by
count, and at 500 tx/s takes 456 s to fill. Without faults a node's heap grew to 11 MB in six minutes and stayed there for the last two,
and at 10,000 tx/s it was level after 40 s. That accounts for only part of the rise, and I have not shown what the rest is.

With `ready` judged, the search for bugs broke it in 17 of its first 335 seeds before the change, and in 16 after. I read the faults of
fifteen. In each the pause was under the 2 s that a node notices, or half of the nodes or more were down, cut off or just wiped. The verdict
asks for what most nodes hold, even if they are down, so the search leaves it out. A bit in each probe that says whether its sender
has itself caught up would help where most peers come back together, and was not built.
