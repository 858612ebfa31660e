# What a clean stop waits for

At 1,500 tx/s, each SIGTERM left 30 to 120 accepted payments on the stopped node alone, lost for good if it was retired.
Now the node refuses submissions, goes on relaying until each of its own has been requested and sent, and closes its links
in order. None was left in five stops, which took 1.6 to 1.7 s.

## How we knew

An outside audit saw it. To repeat it, a sixth node joined five listeners on loopback, took batches for 4 s, and got SIGTERM
under that load. Four seconds later its OKs were compared with what the five held. The cause is by design: the OK waits for
the disk and not for a peer, and announcements leave in batches.

## When has a transaction been handed on?

The protocol has no acknowledgement for a body. Five stops for each row, in the dev profile on a busy machine:

| Wait until | tx/s | Left behind | Took | Warned in vain |
|---|---|---|---|---|
| Nothing | 1,500 | 30, 30, 30, 45, 120 | 0.0 s | |
| The requester is heard from 3 s later, with no complaint | 1,500 | 0 | 3.8 to 4.0 s | twice |
| | 10 | 0 | 3.7 to 4.0 s | twice |
| **It was first requested 1.5 s ago, and has been sent** | 1,500 | 0 | 1.6 to 1.7 s | never |
| | 10 | 0 | 1.2 to 1.6 s | never |

The first rule was there already, to [decide on a rebroadcast](custody.md). It is slower than a stop can wait, and a warning that
is often wrong teaches operators to ignore it. The second could be shorter still, but whoever requests first may be hostile, so
the other peers that were told get the time that a distant one needs to ask.

"Sent" only means that the kernel has it. If a peer then writes to a process that has exited, the kernel resets the connection
and drops the rest. So the node ends its half of each connection, and waits for the peer to end the other. One frozen peer makes
a stop take the whole 5 s.

## What it does not do

It counts only what the node has accepted since it started. What an earlier run left behind goes out by reconciliation, and
nothing tells the node when that is done. And a peer that asks for a transaction and throws it away is believed.
