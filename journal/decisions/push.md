# Pushing bodies unannounced: three times as fast, until something goes wrong

**Status:** superseded.

> **Of the first design,** which adopted none of it. The five designs are in `3842fb7`, and were removed in `a8347bd`. The full entry, with its commands, is in `9624f89`.

- **The problem.** A hop that announces takes one and a half round trips, and one that pushes takes half of one. But a duplicate costs 400 B, so duplicates of 2% double the overhead.
- **The choice.** None at the time. [The mesh](mesh.md) now pushes on the first hop and the last.
- **The number.** A spanning tree took 0.37 s and 2.3 B, against 1.39 s and 7.5 B. With one node killed, paused, slow or hostile, it was up to 2.5 times slower than the flood.
- **The lesson.** Push only where the receiver has no other source, and let the receiver say how much.

## The designs

| Who pushes, on 120 nodes at 7,000 tx/s | Overhead | p99 | What was wrong with it |
|---|---|---|---|
| Nobody | 7.5 B | 1.39 s | |
| One of a node's two upstream peers | 133 B | 0.59 s | What the other announced first was requested, and then pushed as well |
| The origin | 7.4 B | 1.20 s | Any peer could send bodies unasked. [Credit](../../docs/protocol.md#pushing) has since bounded that |
| That, and a dial-only node's one upstream peer | 4.1 B | 0.88 s | With pauses, 2.75 s against 1.96. Replacing a silent peer at once, and having the next one replay its last 2 s, has since fixed that |
| Everyone, along one spanning tree | 2.3 B | 0.37 s | 1.4 to 2.5 times the flood's p99 once a node was killed, paused, slow or hostile |
| The tree, with the flood 0.7 s behind it | 6.6 B | 0.35 s | See below |

## Why not a tree

- **Delivery runs to the last node,** so a transaction is fast only if nobody anywhere changes parents while it travels. Among 1,000 nodes, seven changes
  in a run set p99. Among 10,000 the tree had not come to rest after 14 s.
- **Nobody can check a claim to be the root.** One listener that made it and passed nothing on left 1.3% of arrivals to the tree.
- **Its duplicates land on those who can least afford them.** I had expected them from churn, where they were half a byte. They came on slow lines,
  whose worst node paid 76 B against the flood's 19.

For a closed network of known operators, it would be the design to return to.
