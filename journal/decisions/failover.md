# Moving a follower to another node

**Status:** current.

- **The problem.** A ledger follows all that a node admits, and its cursor is a place in that node's log. On moving to another node it had to read from the beginning, 51 million transactions, since nothing less was sure to skip nothing.
- **The choice.** A cursor can carry a *checkpoint*: fingerprints of the first node's pool, in about 40 ranges of stamps, taken at a moment that the follower has read past. Another node leaves out the ranges that agree, and gives the rest.
- **The number.** With full pools, a move repeated 15 s of traffic. After a partition of 3 minutes it skipped nothing, where simply resuming from 130 s earlier skipped 175,001 transactions.

## Why not a time

The plan was `from=MS`, with a margin for wrong clocks and slow delivery. That is sound only if the first node had all that the second had admitted before then.
In a partition it has not, and it cannot know: both sides are caught up with the peers that they have. A partition is also just when a follower moves.

    cargo build --bins && target/debug/tidewire-lab scale /dev/shm failover

Two nodes hold 51.2 million each, and take 3,500 a second each. The first is killed, and the follower asks the second 5 s later, with bodies. This is `9f3119a`, in the dev profile on a crowded machine.

| | | New | Skipped | Given again | Took |
|---|---|---|---|---|---|
| Linked | From 130 s back | 18,060 | 0 | 892,647 (128 s) | 2.4 s |
| | **A checkpoint** | 18,060 | 0 | 104,863 (15 s) | 1.6 s |
| Apart for 3 minutes, and the second has one old transaction more | From 130 s back | 472,570 | **175,001** | 0 | 1.2 s |
| | **A checkpoint** | 647,571 | 0 | 2,170,561 (310 s) | 9.5 s |

Most of the 310 s is the 4.4 minutes around that one old transaction. A stream that had to wait for a node's first checkpoint began after 31 to 86 ms, since the store keeps each slice's summary anyway.

These were only reasoned about:

| | Fails when |
|---|---|
| Follow every node all the time | A spare node is wiped, and delivers its pool again though nothing has failed |
| The follower compares `/v1/digest` with what it has had | It follows one key, or is a new process. It would have to keep two hours of IDs |
| The follower compares its nodes while both are up, and marks its place in each | The spare was out of its reach, or is added later. And every client needs that logic, a browser too |

With the checkpoint inside the cursor, a client needs no logic at all. `ledger.py` saves one string, and a browser's `Last-Event-ID` works behind a load balancer.

## The ranges

Any two pools differ at both ends: the oldest stamps expire while the follower is away, and the newest are in flight. So ranges are 4 s wide there, and double from each end up to a 28th of the pool.
Doubling all the way would halve the cursor, but one late transaction would then have half an hour repeated. As it is, a cursor has about 350 characters, so lines carry it only with `portable=true`.

Two orders matter. A checkpoint's end is read *after* its fingerprints, and the other node's end *before* its own. Then whatever is admitted during either comparison is given, not skipped.
Checkpoints are dropped when damage is found, since the index may have counted a record that the follower was never given.

## What went wrong

Two old tests of the follower failed, and both were right.

- **Heartbeats passed for health.** The follower now asks for them, to have a cursor before its first transaction. It then never left a node that was cut off, because that sends them too.
- **A node that had not caught up refused every foreign cursor**, so that a wiped one would not repeat its whole pool as it fetched it. But a node whose only peer has died never catches up, and it may be the last
  that the follower has. It now refuses only while it has a peer, or has only just started.

## What is left

- A peer that scatters old transactions over the pool, just as a follower moves, can have all of it repeated. That is what every move cost before.
- A node that has had damage cannot jump over segments, because of [parents that it lists early](parents-after-damage.md). It gives no more, but reads its whole log to do so.
- What the second node fetches after the move is given, even if the follower has had it.
