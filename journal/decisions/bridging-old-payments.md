# Bridging old payments

**Status:** current.

**Problem.** [The stamp needs no clock](bridge-without-a-clock.md), yet testing found three more ways to double a payment (W268, W298, W299) and two to lose one (N97, N98).
All five went through one test: whether the payment was under half a `ttl` old *when the bridge read it*.

- A parent that failed it, or had expired, was left out of its child's envelope. So the clock still chose the bytes.
- The payer's clock, an outage and the bridge's own queue all drew on that half `ttl`, and the queue moved by 1,000 payments for each listing.

**Choice.** The time decides only whether an envelope is still submitted, which it is until it expires. An expired envelope is worked out or remembered, and named.
One listing serves all that came before it.

That cannot be all. An ID depends on every ancestor, and a real legacy node forgets, so a chain that has not crossed must be begun somewhere.
Any choice that moves with the clock has a moment at which two bridges disagree. So that moment is made rare, and the later bridge waits across it.

| Where a chain is begun | Two bridges, 0.2 s apart |
|---|---|
| Half a `ttl` before each payment is read | 136 of 200 doubled, of a chain that spanned that age |
| Where the legacy pool begins | 2,597 of 2,610 doubled, if the legacy node forgets |
| **At a multiple of 1/64 of the `ttl`, fixed when the bridge begins to wrap** | **0 of 2,610** |

The second row is today's code without the horizon and the wait. Not built: to cut every chain at fixed times, which needs no agreement, but gives up parents first;
and to ask legacy nodes to keep payments for longer, which only moves the edge.

**The wait.** Knowing more is a hazard too. A bridge that remembers an expired parent would name it, while one that has just started, or is of 0.2.0, would not.
So the one that knows more waits 15 s, and then finds the other's envelope in its pool. If the horizon has just moved, it waits up to 30 s. The wait is counted from when each payment came,
or the links of a chain would wait one after another. With a bridge of 0.2.0 and a new one started together, in either order, none of 240 payments was doubled or missing.

**What went wrong on the way.** Submitting up to the edge of expiry made the bridge [chase that edge](../bugs/closed/N98-outage-and-a-slow-clock.md). No small test showed it.

**Costs.** About twice the memory. Old payments and their descendants cross 15 to 30 s later. Beyond 250 MiB of them only IDs are kept, and the legacy pool is read again:
six times for 900,000 payments. [W300](../bugs/open/W300-child-of-a-forgotten-parent.md) remains.
