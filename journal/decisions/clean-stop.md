# What a clean stop waits for

**Status:** current.

- **The problem.** An OK waits for the disk and not for a peer, so a node that is stopped and retired takes with it what it has not handed on: 30 to 120 payments at 1,500 tx/s. Waiting for receipts
  fixed that, but believed any one of three peers, and knew nothing of what an earlier run had left behind.
- **The choice.** A stopping node refuses submissions, and compares its whole pool with every outbound peer until that peer has been seen to hold all that the node has in each slice. One honest link is then enough.
- **The number.** Under load that takes 2.3 to 2.4 s of the 5 s allowed, and about 0.1 s in a quiet network.

## How we knew

An outside audit saw the first loss. To repeat it, a sixth node joined five listeners on loopback, took batches for 4 s, and got SIGTERM
under that load. Four seconds later its OKs were compared with what the five held.

The other two came from reading the promise against the code, and `node/tests/node/stopping.rs` then showed both: a node that was restarted and stopped at once, and one with a peer that sends a receipt and passes nothing on.
Each left a payment on its own disk alone, and logged no warning.

## When has a transaction been handed on?

The first three rows are of the first protocol, which had no receipts: five stops each, in the dev profile on a busy machine. The last is the four stops of a calm node in `audit/run --trial retired`.

| Wait until | tx/s | Left behind | Took | Warned in vain |
|---|---|---|---|---|
| Nothing | 1,500 | 30, 30, 30, 45, 120 | 0.0 s | |
| The requester is heard from 3 s later, with no complaint | 1,500 | 0 | 3.8 to 4.0 s | twice |
| It was first requested 1.5 s ago, and has been sent | 1,500 | 0 | 1.6 to 1.7 s | never |
| **Every outbound peer has been seen to hold each slice** | 1,200 | 0 | 2.3 to 2.4 s | never |

More receipts would not have done. They cover the last few seconds of one run, and to cover more, the node would have to keep on its disk which transactions are its own. A comparison needs no such list, and it also
offers the peer what it lacks. The price is that a node waits for transactions that are not its own, and that the last node of a network to stop waits 4 s for a peer, and warns.

**No one comparison would do either.** Under load the newest two seconds are never equal, and with clients whose clocks are wrong, neither are the minutes around them. But once the node accepts nothing more, a slice that a peer has
been seen to hold stays handed on, whatever arrives in it later. So the node keeps for each peer the ranges that it has not yet seen there, and each comparison can only shrink them. The 2.3 s are the time until the newest slice is old enough to be compared.

"Sent" only means that the kernel has it. If a peer then writes to a process that has exited, the kernel resets the connection
and drops the rest. So the node ends its half of each connection, and waits for the peer to end the other. One frozen peer makes
a stop take the whole 5 s.

## What it proves

Since [L5](../bugs/closed/L5-stopping-together.md), a peer counts only once it has also said that it has synced, and is not stopping. A stop proves that each peer that it counts has *said* that it holds everything. A challenge could prove that a peer has the bytes, but not that it will keep them or pass them on, so it would add nothing. What helps is to ask all:
if one outbound peer is honest, it either has the pool or is missing from the count, and then the node warns. Liars can make a stop slow and noisy, and cannot hide the honest peer's silence.
