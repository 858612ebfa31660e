# When a node may say that it has caught up

**Status:** current.

- **The problem.** A load balancer sends wallets to a node that says it is ready, so the node must then hold what it missed. It can only ask its peers, who may be behind too, or lying,
  and who may gain something old a moment after they have answered.
- **The choice.** Believe only comparisons made after the node's return. Let any one peer that holds more outweigh the rest, for up to 30 s. An answer is good for half a second, and all must be good at once.
- **The number.** In a harsh simulation, a node was ready too soon in 3 of 2,972 returns before [answers expired](#an-answer-expires). Three rarer causes were traced after that,
  each at about one return in 10,000. With those mended there were [none in 23,821](#the-last-two-causes). The price is a median wait of about 11 s, where it was 8.
- **What cannot be had.** An answer says what a peer held when it was sent. A transaction that leaves its origin after that looks like none at all.

The present rules head `repair/readiness.rs`. The next four sections are of the first design, which can be read at `d40050c`.

## What was wrong

- A node waited a fixed 2 s after its first link. When the delay before comparing grew past that, probes no longer covered the end of its absence: 4 wrong in 250 faults.
- A probe that had waited in a socket through a pause passed for news.
- The median was over the peers that had spoken, which may be one. Inbound peers could outvote the rest.

Which of these struck the real run is not known. To date a probe, the node reads each peer's clock from its probes, and carries that over the pause. That errs late by up to a second.
Going by its own clock would believe a fast peer at once, and a new question after each return would be a new message. Neither was built.

| With those fixed | `ready` |
|---|---|
| `sim scenarios/churn.toml --rate 500`, seeds 1 and 2 | Kept in 214 and 223 returns |
| `sim scenarios/churn.toml --seed 3` | **Broken 3 times** |
| `testnet scenarios/churn.toml --nodes 40 --outbound 12 --rate 500 --seed 1` | Kept in 193 |
| `sim scenarios/tenfold-stall.toml`, at `5c586b3` | Kept with seed 1. **Broken once with seed 3** |

That real run also grew from 33 MB to 43. The table of recent short IDs takes 456 s to fill at that rate, which explains only a part.

## Ready in the middle of another node's heal

Seven traces agreed. Another fault had held transactions at their origin, and they were now spreading. The node took the differences for [late stamps in flight](wrong-clocks.md), which it excused after 13 s.
So each arrival from before its return was made to void the earlier comparisons, for up to 30 s.

| `churn.toml --nodes 24 --outbound 8`, seeds 1 to 5, at `efe1ccf` | Wrong | Ready after: median | p90 | Worst |
|---|---|---|---|---|
| Before | 6 of 626 returns | 14.5 s | 16.5 s | 21.6 s |
| After | 0 of 728 | 16.5 s | 25.7 s | 36.5 s |

## On real processes

`churn.toml` at 32 links still broke `ready` three times in four runs of about 210 returns, and at 8 links not at all in one. The one case that was seen was a single transaction whose origin had come back 5.6 s earlier.

The search for bugs broke it in 17 of 335 seeds before these changes and 16 after. In those that were read, the pause was under the 2 s that a node notices, or most holders were down or only just back. No node can know of those, so the search does not judge `ready`.

## The last look

A simulated case, one in 581 returns, showed the race. A transaction left its paused origin and reached 25 of 40 nodes in 0.35 s, while the node went by probes that were 27 to 919 ms old.
To make that common, a patched build had each node catch up over and over: 32 nodes, 20 links, 640 tx/s, a cut every 5 s and a pause every 10, for ten minutes.

| | Ready too soon | Ready after: median | p90 |
|---|---|---|---|
| As at `7b1c108` | 10 of 2,419 | 10.6 s | 21.5 s |
| An announcement of something old counts before its body comes | 8 of 2,409 | 10.6 s | 21.5 s |
| Ask all peers once more, just before | 15 of 5,576 | 11.4 s | 21.8 s |
| One peer that holds more is a veto | 6 of 5,875 | 10.2 s | 22.0 s |
| Those two | 2 of 5,027 | 12.7 s | 24.5 s |
| And their answers are compared at once (`a5031df`) | 0 of 10,061 | 8.9 s | 22.0 s |
| **And a small difference in the newest seconds is ignored** (`f50217b`) | 3 of 10,374 | 9.9 s | 19.6 s |

I had expected fresher answers to be enough, but even their median is a hop behind the network. The last two rows also compare sooner (`95d0255`), so they are not quite like the rest.
The last rule was needed because [the newest seconds always differ under load](stragglers.md): without it, twelve returning nodes were ready only once the load had stopped, and with it in 5 to 19 s.
One real run with the last rule kept `ready` in 196 returns, as every second run would have before. The veto had [holes of its own](wiped-nodes.md).

## In the second design

Its first rule gave up on a peer after 8 s, or as soon as a pull from it was 3 s old. The old tests, with their old limits, showed what that costs:

| Test | As first written | What settled it |
|---|---|---|
| Three wiped nodes beside one full node that uploads 50 kB/s | Ready without 40,460 of 42,000 | A slow pull is no lie |
| The same, with the wait renewed by the best peer's claims | Ready without 16,873 | Only what really arrives renews it |
| The only holder answers 8 s late | Ready without all 100 | Wait 30 s, counted for the node and not for each peer |
| A node whose clock is a minute behind is paused | Ready without what it had missed | The end of its absence is reckoned on each peer's clock |
| Nodes that were ready are dialled by the one that holds the pool | Still ready with 1,080 of 20,000 | Any peer can end readiness, once much has really come from it |

Whatever arrives from before the return has every peer compared again 2 s later, which adds as much to each catch-up.

## An answer expires

With one last look at the peers whose answers were old, `churn.toml` still broke `ready` on one seed in ten, by one transaction. I suspected the checker of asking what no node could know.
A trace of seed 3 (40 nodes, 8 links, 1,000 tx/s) showed otherwise. The origin came back at 597.8 s. The node's last look was over for all but one peer by 599.1 s, and that one answered at 600.4 s.
Another node was offered the transaction's slice at 599.9 s. The node said that it was ready at 601.5 s, on answers that were up to 3 s old, and had time to ask again.

So a last look is only last if nothing keeps the node waiting after it. In its place each answer expires after half a second, and the peers are asked again and again until all answers are good together.
That removed a rule, a flag and the limit of four probes in a tick. Three details keep it from going on for ever:

- A slow peer's answer lasts as much longer as it took to come. One allowance for all, set by the slowest, would let that peer make every other answer old.
- Nobody is asked again while a claim is unmet, or once the node's 30 s are up. So a liar cannot have all peers probed four times a second for two hours.
- Once a peer had been satisfied, what it marked as in flight did not count, since clients with wrong clocks bring a new claim with each answer. That now holds only after the 30 s.

| Seeds | Ready too soon | Ready after: median | p90 | Worst |
|---|---|---|---|---|
| One last look (`101e044`), 1 to 12 | 3 of 2,972 | 8.6 s | 22.2 s | 45.5 s |
| **Answers expire (`2e8587e`), 1 to 24** | **0 of 5,983** | 7.7 s | 22.6 s | 45.4 s |

    tidewire-lab sim scenarios/churn.toml --seed 1 --nodes 32 --outbound 8 --rate 100 \
        --set 'fault.0.every="3s"' --set 'fault.2.every="7s"' --set 'fault.3.every="10s"'

The times came from a line added to the checker, whose verdict is unchanged. A break now needs a transaction to go from none of a node's peers to most nodes within half a second and two comparisons.

## The flood brings old transactions too

Of seeds 25 to 44, at `131600e`, seed 26 broke `ready` by 46 transactions. Their origin had been cut off and then paused, and the checker's excuse does not follow two faults in a row, so again I suspected the checker.
Again the trace showed that the node could have known. The checker is unchanged.

| Time | |
|---|---|
| 217.6 to 218.8 s | Node 26, cut off, accepts the 46. It is paused before the cut ends |
| 223.7 s | Node 27 comes back from a pause |
| 243.9 s | Node 26 wakes, and floods what it still owes, oldest first |
| 245.02 to 245.21 s | The 46 reach 18 other nodes |
| 245.07 s | The flood brings node 27 earlier ones of that backlog |
| 245.27 and 245.33 s | A sync peer, and then the origin, announce transactions of those slices to node 27 |
| **245.34 s** | **Node 27 says that it is ready** |
| 245.47 s | The 46 arrive |

Only a *pull* that brought something old made the node wait. I had left the flood out because a client whose clock is behind looks just the same, and never stops.
Now, while the flood brings or owes something from before the return, and for half a second after, no answer is good. Until the 30 s are up, what a peer marks as in flight counts too.
Neither keeps a node unverified after that, so wrong clocks cost one timeout at most.

| The command above | Ready too soon | Ready after: median | p90 | Worst | 30 s or more |
|---|---|---|---|---|---|
| Before (`5c06984`), seeds 101 to 110, times from three | 0 of 2,501 | 7.8 s | 24.2 s | 71.6 s | 6% |
| Wait 2 s after the flood, seeds 101 to 130 | **2 of 7,388** | 15.2 s | 30.1 s | 68.7 s | 11% |
| **Wait half a second, and look before the timeout**, seeds 106, 110 and from 201, 24 runs | **1 of 6,071** | 11.1 s | 29.7 s | 79.9 s | 10% |

Waiting longer was worse, which I had not expected. More nodes ran into the timeout, and both breaks were there, where a node said that it was ready whatever was going on.
One had pulled something old 1.7 s before. The other was waiting for what a lost peer had shown, and so was not asking the rest again.
So the sync peers are now asked throughout the last second, and if something old was coming the timeout was made to wait for it, for up to 5 s.

An older test then failed, and showed one more hole. In the first 3 s a comparison counts only if the flood's slices agreed too, but that was asked only of a peer's first answer. Now it is asked of each.

These runs show no lower rate. The evidence for the change is in the tests that fail without it: `a_node_is_not_ready_while_the_flood_brings_what_it_missed`
and `a_node_is_not_ready_while_it_awaits_something_old_that_was_announced`.

The flood's part in that grace cost every return 5 s where clients' clocks are far behind, and a test had been eased from 32 s to 37 to allow for it. [A reviewer](../changed-tests.md) found that no trace or test
needed it. So only a pull earns the grace (`5edda3a`), and the test has its 32 s again.

## The last two causes

**An echo that differs.** Seed 207 broke `ready` by 11 transactions, 0.24 s after they had left an origin that two faults in a row had held. Nothing old had been announced or offered to the node. But one peer's echo differed in the
oldest zone, and 0.11 s later the node said that it was ready, on that peer's answer before. Now a difference that is being followed up counts as a claim, until the comparison ends (`d38e9e9`).

**The first link.** I had been judging by 20 or 30 seeds. Of 122, three broke `ready` in a way that none of those had shown, and by hundreds of transactions: the node was ready 0.4 s after a restart.
In each it had one link so far, and agreed with that peer on everything, the flood's newest slices included. Such an agreement counts at once, so that an idle network need not wait 3 s. The peer must have lacked the same.
So it was made to count at once only if no other peer was being dialled (`5b39aa9`). That put nearly every start off by 3 s, and a test in which a peer is paused just then
failed on 22 of 32 seeds. Now the node waits only until its dials have ended, and for 3 s at most (`de70098`), and the test, unchanged, holds on all 32.

| The command above | Seeds | Ready too soon |
|---|---|---|
| With the echo (`d38e9e9`) | 202 to 323 | 3 of about 29,000 returns |
| And the first link (`5b39aa9`) | 401 to 495, and five that had failed | 0 of 23,929 |
| And the shorter grace (`6b4470a`) | 501 to 594, and six that had failed | 0 of 23,821 |
| **And ready once the dials have ended (`de70098`)** | 601 to 657, and three that had failed | **0 of 14,203** |

Each cause has a story in `tests/stories/readiness.rs` that fails without its fix. A race is left that no rule can close, since an answer is half a round trip old when it arrives.

**Not mended: a short pause.** On 120 real nodes, one was paused for 1.9 s, which is under the 2 s that it notices. It stayed ready, and lacked one transaction that a restarted origin had let go just before.
A lower threshold would only move the case, and would make every stall of a busy machine cost a whole catch-up. The node should probably be unready after any stall just until it has read what waited in its sockets. That is not built.

Four of the hundred runs of `6b4470a`, and one of the last sixty, broke a limit of time: during or just after one of their faults, p99 was 10.2 to 13.7 s. They are not traced. Seed 201 used to break `complete`, [which was the checker's mistake](partitions.md#cut-off-twice-and-then-wiped).
