# What `until=relayed` waits for

**Status:** current, but a receipt [now takes one round trip](one-sync.md).

- **The problem.** A node with no peers gave a payer the same `accepted` as a healthy one.
- **The choice.** A client can ask to wait `until=relayed`. That is true only after a peer has sent a receipt for that very transaction. If the node no longer remembers a receipt, it announces the transaction again.
- **The number.** At the peak, on loopback, the answer takes 244 ms at the median and 304 ms at most of 100 (`tidewire-lab scale FOLDER waiters`), against 5 ms for the OK alone. Receipts wait for others to share a frame.

## Repeats

The first hop remembers its batches for 6 s. That covers a new submission, but not the payer that asks again, perhaps after a restart, which is the one that most needs to know.

| | |
|---|---|
| True if the transaction is not among the unbroadcast | That set is empty after a restart, so a node that is cut off would say true |
| True once a comparison with some peer has found no difference | Comparisons leave out the newest stamps and late ones in flight. It could be wrong with honest peers |
| Keep a bit on disk for each submission | A change of format, for a rare question |
| **Announce it again, and wait for the receipt** | It costs what a submission does, and a peer that has had it for long may fetch it twice. It also gives a stuck transaction another first hop |

Only the last was built; the first two were dropped on reading the code. It was too slow for thousands at once, so [a peer is now asked first](../bugs/closed/T95-many-repeats-are-not-relayed.md).

## Lying peers

A receipt costs nothing to forge, and `a_peer_can_lie` shows one that makes `relayed` true while it keeps nothing. Asking for two or three receipts would only ask for two or three liars,
and would never be true on a node with one peer. A peer that sent back the bytes would prove that it has them, but not that it will pass them on. So no rule at one node can prove more, and
[the reference](../../docs/api.md#untilrelayed) says so. Proof is to see the transaction at a second node that the payer trusts, and `wait=` makes that one request.

A client that waits for a receipt no longer counts against the limit on submitters, but against that on waiters. Otherwise 1,536 of them would make a node that is cut off `busy`, which it must not be.
