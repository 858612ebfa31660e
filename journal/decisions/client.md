# A client that sees a payment through

**Status:** current.

- **The problem.** A wallet must retry, change nodes, and sometimes stamp a payment anew. Each new stamp is a second transaction, and the first may still spread.
- **The choice.** The client stamps anew only after it has tried all its nodes, and every one that answered found the stamp too old.
- **The number.** With one of two nodes killed under load, 30,000 of 30,000 payments arrived, and none twice.

The alternatives below were reasoned about, not built.

## When to wrap a payment anew

A second envelope is a second transaction with the same payment, and the first may still spread. The obvious rule, to
stamp anew whenever a node says `clock`, goes wrong with several nodes: one whose clock is an hour fast would make a
duplicate of every payment that a busy neighbour passed on to it.

So a new envelope is made only after a whole round in which every node that answered found the stamp too old. A `busy`
or `missing_parents` from any of them shows that the stamp is still good there. The same round recovers a lost OK, since
a node that holds the transaction accepts it at any age. A stamp that is *ahead* of a node is never replaced.

This has two costs. If the node that gave the time dies and the only other is over two minutes behind it, that one
submission ends unconfirmed. And if the only node that answers is fast, a duplicate is still made. The receipt names it.

## Where to go on from, on another node

> This part is gone. [Portable cursors](failover.md) have replaced it.

A cursor is a place in one node's log. Three ways to carry it over:

| | Skips | Costs |
|---|---|---|
| Resume near the last stamp or time of admission | Whatever the new node admitted earlier and the old one never had. A partition causes both that and the move | Little |
| Follow every node all the time | Nothing | A stream for each node, always; and while they catch up at different speeds, any bounded memory lets repeats through |
| **Read the new node from its beginning** | Nothing | One pass over its pool, the first time |

A ledger can absorb a repeat, and has to anyway, but cannot notice a gap. So the follower rereads, keeps a cursor for
each node so that going back is cheap, and gives a node 5 s to return before it leaves.

To drop repeats it remembers 500,000 IDs. A cache of the most recently *seen* would be useless: the old end of the new
node's log would flush it before the recent end came round. It keeps the latest *stamped*, which is a sorted set less its
first member, since an ID begins with its stamp.

The pass is the weak point. `tidewire watch --no-follow --json` read 30,000 small transactions in 0.37 s, so a full
pool of 50 million would take on the order of ten minutes. Comparing `/v1/digest` with what was delivered could skip the
ranges that agree, but the stream cannot yet be asked for a range of time.

A frozen node, a node cut off from its peers and a quiet network all look alike: no lines. Heartbeats would add a kind of
line that existing readers do not expect, and reopening a quiet stream would restart a sparse sample's scan for ever. So
after 2 s of quiet the follower asks `/readyz`.

## One run

Two linked nodes, with their folders in memory, on a busy machine. `seq 20000 | tidewire submit -f lines` took 3.1 s.
Then 10,000 more lines were fed in over 10 s, and the first node was killed 3 s in. `submit` ended with status 0, and a
`tidewire watch` that had been following the dead node printed 30,000 IDs: none missing, none twice.

That run was lucky in one way. What a node has accepted and not yet relayed when it dies reaches the others only when it
comes back.

## Schemathesis

It sends random bytes, which are never a transaction, so `.ci/api/hooks.py` wraps some of them. Its first run found that
the document called the query's numbers `int64` while the node takes any `u64`. It also objected that an empty batch gets
200, which is intended. The lines of the admissions stream are written by hand for speed, so theirs is the one schema not
derived from what is sent; a check of our own rejects any member that it lacks, and fails when one is taken out of it.
