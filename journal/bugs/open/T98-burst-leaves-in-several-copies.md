# T98: a burst at a listener with a thin uplink leaves in two or three copies

- **Kind:** Late payments
- **Summary:** A burst at a listener with a thin uplink takes two or three times the time that the line needs. *No fault needed.*
- **State:** open.
- **Found by:** the attack on the fixes of delivery. It is older than those.
- **How it showed:** 8,000 payments took 43 to 59 s to reach three diallers that are linked with each other, where the line needs 26. `9969ad98` took 55 s.
- **Cause:** Not traced. Probably each dialler pulls the same slices, since a backlog goes to the first hop alone only under `--max-upload`.
- **Test:** The case `burst_crosses_a_thin_line_twice` is expected to fail.

## With the fair rate

[The fair rate](../../decisions/fair-rate.md) does not reach this, and the case was not run again.

## With one queue

[One queue](../../decisions/one-queue.md) does not change who is sent a backlog. Side by side on crowded cores, the case took 44, 73 and 73 s with it, and 73 to 75 s without. 1.7 to 2.8 copies were sent.

## At `1cf242ba`

One run on crowded cores took 73 s, and sent 1.9 copies.

## The first hop alone

While the line was the bottleneck, other peers' pulls were put off until the first hop had taken the backlog, as under a cap (`0d2d4472`). The case took 65, 70 and 71 s, with 2.5 to 2.7 copies. Without that it took 70 s, with 2.7.
It was removed. Whether the rule ever applied in those runs was not checked. The fix of [T243](../closed/T243-lone-listener-sends-copies-again.md) did not help either.

## Traced

`thin_uplinks::a_burst_should_leave_a_listener_that_dials_nobody_in_little_more_than_one_copy` was expected to fail, with 67 s. There are two causes.
For the first 6 s all three diallers are first hops, and each asks for a copy. Then each insists on pulling the same slices. Only a node that counts as drained puts that off, and that takes outbound peers.

Two rules were tried, by the switches of `d824da75`. Neither kept the 39 s that are promised, or gained in every run, so they were removed.

| Switch | Rule | The case, on crowded cores | The story |
|---|---|---|---|
| | None | 58 s, 2.2 copies | 67 s |
| `tr` | Diallers can show that a node is drained, if it dials nobody | 47 s, 1.5 | 64 s |
| `ni` | While all answers queue, only the first peer that pulls gets the backlog | 41 s, 1.5; 61 s, 2.4 | 60 s |
| Both | | 49 s, 1.8; 82 s, 2.0 | 76 s |

With `tr`, bodies took only about half of the line in the story, whose payments all have one stamp.

## With the replay

The story keeps its limit, since a node whose uplink is short has one follower. It is now `a_burst_leaves_a_listener_that_dials_nobody_in_little_more_than_one_copy`. This stays open until the case passes on real nodes.
