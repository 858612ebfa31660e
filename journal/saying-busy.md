# Who is late, and when to say `busy`

**Decision:** a node's lag is how long its *promptest* upstream peer's announcements wait, on the node's own clock. Nodes tell
their peers whether they are strained, and whether they see others that are. A node turns clients away while most of its
outbound peers see an overload. The code is `pace.rs` and `admission.rs`. This replaces [the first design's vote](overload.md).

## The problem

What is accepted must reach everyone, so the only place to shed load is the door. The first design shut it late: under a mild
overload, p99 to the last node was 44 to 70 s. The signal must come early, must not be raised by one slow node, and must not be
something that a few attackers can raise or hide.

## What was tried

| Signal | Result |
|---|---|
| Most outbound peers say that they are behind | p99 of 32 s, and not one `busy`. Dial-only nodes have the thinner lines and fall behind first, and they are nobody's outbound peer |
| The same, but a listener also reports what it sees among those that dial it, counted by address range (chosen) | 8 to 14 s |
| Lag as the age of what arrives | It includes the length of the path. With long paths everywhere, nodes took themselves for late: 11 to 17 s, against 3.6 to 4.5 s |
| Lag by any upstream peer, one on trial too | Each trial set the lag to nothing, so a node that was falling behind never noticed |

Stamps were never an option, since clients choose them.

## What it costs

The door reopens by degrees, and after a mild surge it is sometimes still partly shut when the scenario expects it open. A
fivefold overload still takes 16 to 28 s to deliver, and `overload.toml` is slower than it was: 18 to 34 s, against 14 s.
