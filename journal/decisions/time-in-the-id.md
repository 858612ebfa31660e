# Why a transaction's ID begins with its time

**Status:** current.

- **The problem.** Two nodes must find how their pools of 50 million differ. At any moment they differ by the last two seconds of traffic, which need no repair, and
  after a partition by 630,000.
- **The choice.** The ID is the client's timestamp and then the hash. So every node files a transaction in the same 64 ms *slice*, and pools are compared by ranges of time.
- **The number.** Finding a missed 90 s by comparing ranges takes 908 B if the pool is sorted by time, and 45 MB if it is sorted by hash.

The ID has had this form since the first commit (`d709b1c`), and no alternative was built into the node. These are the reasons that hold now.

## What it buys

Transactions go missing together: in a partition, a restart or a dead link, a node misses a range of time. The order of time keeps such a difference in a few ranges, and the order of hashes scatters it over all.
This is [range-based reconciliation](reconcilers.md) of 50.4 million transactions, with each range that differs split into sixteen. Every case took 4 round trips.

| The node lacks | In the order of time | In the order of hashes |
|---|---|---|
| One transaction | 407 B | 411 B |
| The last 2 s: 14,000 | 737 B | 2.2 MB |
| The last 90 s: 630,000 | 908 B | 44.9 MB |

    git checkout ad3c13a && cargo run --release -p tidewire-protocol --example reconcilers -- order

The second row matters most, since it is always true. With time in the ID a node just leaves those seconds out, and a peer that agrees costs one small message.
Without it, even a perfect sketch would take 56 kB for each comparison, to find what is already on its way.

- **Short IDs** need only be unique among the 450 of a slice, so [20 bits do](short-ids.md).
- **Expiry** is the same at every node, and needs no list of what has expired to keep it from coming back.
- **Oldest first is parents first,** slice by slice, since a child may not be stamped before its parent.
- **The index** is written nearly in order, and [takes 65 MB of memory for 51 million](store-index.md).

## The alternatives

| File transactions by | Why not |
|---|---|
| Each node's time of arrival | Nodes disagree at every boundary, and after a partition about everything |
| The time at which the first node accepted it | One that is submitted to three nodes has three, and none is covered by its hash |
| Nothing, with a set of unannounced transactions for each link, as in Erlay | Work grows with the links, and the set dies with its link, so a heal needs a second mechanism. [Measured](baselines.md) at 82 B for each transaction |

## What it costs

**Clients choose their stamps.** That one fact is behind much of this journal:

- A late stamp makes an old slice differ while it spreads: [wrong-clocks](wrong-clocks.md), [stragglers](stragglers.md).
- An attacker can put a million transactions [into one slice](stuffed-slices.md), or one minute [into every file](store-time-bomb.md).
- A node must [know the time](trusting-the-clock.md) to within two minutes, and so must a client.
- A payment that waits too long needs [a new stamp, and so a new ID](client.md), and [two bridges](bridge.md) must agree on its stamp.

An ID is also 40 bytes and not 32. The width of a slice was never varied. At 64 ms one is small enough to hash again for each late arrival.
