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
| `tidewire-lab sim scenarios/churn.toml --rate 500`, seeds 1 and 2 | Kept in 214 and 223 returns |
| `tidewire-lab sim scenarios/churn.toml --seed 3`, at the full rate | **Broken 3 times**, first at 178 s by one transaction. Every other verdict was kept |
| `tidewire-lab testnet scenarios/churn.toml --nodes 40 --outbound 12 --rate 500 --seed 1`, machine overloaded | Kept in 193 |
| `tidewire-lab sim scenarios/tenfold-stall.toml`, at `5c586b3` | Kept with seed 1. **Broken once with seed 3**, by 4 transactions |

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

## The last look

I traced each witness's last probe at the moment of readiness, and when each node admitted what was lacking. `tidewire-lab sim
scenarios/churn.toml --nodes 40 --outbound 12 --rate 1000` at `7b1c108` broke `ready` once in 581 returns, with seeds 1 to 3:

| Seconds | |
|---|---|
| 222.70 | Node 11 accepts a transaction, and is paused 80 ms later |
| 244.31 | It goes on. It has to link again and catch up before its counts show that it holds more |
| 247.80 | The transaction reaches a second node. The checker's excuse of 3 s has run out |
| 248.15 | It reaches the 25th of 40. Node 1 says that it is ready. In that zone it had agreed with 8 of its 12 witnesses, in probes that came 27 to 919 ms before |

That bears out the guess. The other traces showed the same race: most nodes get such a transaction within 0.3 to 1 s, and the node went
by older probes. In six of the ten in the table's first row, some witness had already shown that it held more, and was outvoted.
On real processes I caught none, in 246 returns among 50 nodes.

That is too rare to compare designs by. So in a patched build, which is not kept, each node forgot that it had caught up as soon as it
had. There were 32 nodes with 20 links at 640 tx/s, with a node cut off every 5 s and one paused every 10 s, each for 15 s, for
ten minutes. I counted each time that a node was ready without something that most held, **without** the excuse of 3 s.

| | Ready too soon | Ready after: median | p90 |
|---|---|---|---|
| As at `7b1c108` | 10 of 2,419 | 10.6 s | 21.5 s |
| A mention counts as a gain, before its body comes | 8 of 2,409 | 10.6 s | 21.5 s |
| A roll call just before, whose answers decide | 15 of 5,576 | 11.4 s | 21.8 s |
| One witness that holds more voids what the rest have said | 6 of 5,875 | 10.2 s | 22.0 s |
| Those two | 2 of 5,027 | 12.7 s | 24.5 s |
| And the answers are compared at once, not held until they settle here (`a5031df`) | 0 of 10,061 | 8.9 s | 22.0 s |
| **And with the next section's repair** (`f50217b`) | 3 of 10,374 | 9.9 s | 19.6 s |

The last two rows also have the shorter settling delay of `95d0255`, so they are not quite comparable with the rest. The
checker would have excused the three misses in the last. On real processes, one run of `churn.toml` at 32 links with
the protocol of `f50217b` kept every verdict in 196 returns, on an overloaded machine. At the old rate of breaks, about every second run would have too.

I had expected fresher probes to be enough. They are not, since the median of even fresh answers is a hop behind the network. The
veto that was turned down above is now bounded: a doubted peer has none, and no peer has one after 30 s. Its first form kept a node waiting for
transactions from after its return, which an old story caught.

Only reasoned about: a node that has come back could mention what it had accepted and nobody had answered for. That would shorten the 3.5 s, but
a node that was killed does not know which those are.

**What is left cannot be closed.** An answer says what a peer held when it sent it. A transaction that leaves its origin after that looks, to
the node, exactly like none at all, and a node that never left lacks it for as long. It has only to reach most nodes before
this one. And once the node goes by counts, latecomers can hide one: that was one of the two misses in the fifth row. So the verdict can still
fail, and it has been left as it is.

## Never ready among stragglers

At `95d0255` probes did not wait for the flood's tail, so at the peak the newest zone nearly always differed by a transaction or two.
With that and the last look, all twelve nodes of `tidewire-lab sim scenarios/coming-back.toml` became ready only when the load had stopped.
The run passed, since the verdict asks only that they be ready in the end. With the last look alone they had taken 4 to 19 s.

A small difference in the newest zone is now ignored once the zone before it covers the return, and that one must agree as ever. They take 5 to 19 s,
mostly 18. Excusing stragglers as latecomers are excused would take 13 s, but would go by counts alone, and was only reasoned about.

## In the second design

Its first rule gave up on a witness after 8 s, or as soon as a pull from it was 3 s old. The stories, ported with their limits, showed what that costs:

| Story | As first written | What settled it |
|---|---|---|
| Three wiped nodes beside one full node that uploads 50 kB/s | Ready without 40,460 of 42,000 | A slow pull is no lie. Only one that ends with nothing is |
| The same, with that mended and patience renewed by the best peer's claims | Ready without 16,873 | Patience is renewed by what really comes, whoever claims what |
| The only holder answers 8 s late | Ready without all 100 | 30 s of patience, which is the node's and not the witness's |
| A node whose clock is a minute behind is paused | Ready without what it had missed | The end of its absence is reckoned on each peer's clock |
| Nodes that were ready are dialled by the one that holds the pool | Still ready with 1,080 of 20,000 | Any peer's word ends readiness, once much has really come |

There is no last look any more. In its place, whatever comes from before the return has every witness compared again 2 s later, which adds as much to each catch-up.
