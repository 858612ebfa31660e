# T98: a burst at a listener with a thin uplink leaves in two or three copies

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
