# One record for each peer

**Status:** superseded in part by [every-difference](every-difference.md).

Wrong denials were the largest family of bugs, and did not shrink case by case. A node denied *unless* one of many reasons for doubt was active. Each reason was noted only in some states
or for some peers, ran out on a timer, or reached the API and not the peers. This turns that round, so that a forgotten case costs a 503.

## The rule

1. **One record for each peer, in every state** (`readiness/record.rs`). It has the ranges in which the peer had more, the slices in which it differed, and the oldest probe that it has not answered in full.
   An entry leaves by evidence or by expiry. Time can only make it overdue.
2. **One gate** (`gate.rs`). An overdue record stops all denials, unless [an exception](../../docs/promises.md#what-ready-means) excuses its peer. It does so until that peer has been covered anew, and is a debt if the peer leaves.
3. **No peer drops out unasked** (`missed.rs`). Lost peers are waited for until they are back, or have had the time. Without an outbound peer, inbound ones count in every rule.
4. **A node vouches for just what it would deny** (`vouching.rs`, `caveats.rs`). It says when it withholds everything, and its caveat has all that it withholds in part. Its peers no longer guess that from what it delivers.

Pings still renew the lease, which now only notices cuts. A lease for each of 32 peers would have tripled the probes of an idle node.

## What went wrong on the way

- **Claims that nothing settles.** A peer that has missed one payment in the middle of a slice cannot be proven a subset, and the slice need not be pulled. Such entries stayed for good.
  Among 60 simulated nodes with 32 links and a tenth of the clocks wrong, a quarter of the nodes were refusing at any time. Now such a slice is pulled once, for proof alone.
- **A slice that never stops gaining** agrees in no comparison, and its pulls are cut short. Pulling it regardless made it late. So the node keeps the peer's fingerprint, and the slice is covered when just that has come (`awaited.rs`).
- **Waiting for diallers by the clock alone** made every restart of a seed take 3 s, or 17.5 s after a long downtime. So a listener keeps who they were.
- **Covering a peer as soon as its record bound** took a starved heal from 22,000 sketches to 33,000. So that waits until the peer has stopped delivering, or for 15 s.
- **Waiting for every peer that left during a catch-up** kept 100 slow nodes that started together unready for 25 s. Inbound ones now count only if they were there when it began.

## What it costs

- In the simulator's heal on a ninth of a core, what is new took 10.4 s at p99 on one seed of two. `nor_do_they_begin_to_in_the_middle_of_a_long_heal` is an expected failure of [T37](../bugs/open/T37-long-heal-collapses.md) for that alone.
- A node refuses while all its outbound peers are catching up, even if they are only copying its own pool.
- One liar among only two trusted peers stops 404s by its word. So can strangers that are half the peers of a node with no outbound one, and if they are most, it is unready for 30 s at a time.
- With one or two trusted peers, `debts.txt` may be written twice a second.
