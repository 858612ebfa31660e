# Peers may refute a node's clock, but not set it

**Status:** current.

- **The problem.** Expiry goes by the wall clock, so a wrong clock could lose accepted payments. A node that started eight hours ahead deleted all 248 transactions of its full pool, and one that was three hours behind said OK to 200 that no peer would take.
- **The choice.** A node has a second clock, *dead reckoning*: the last time that it had reason to believe, carried forward and kept in its folder. When the two differ, peers choose between them, and until then the node goes by whichever cannot
  lose a transaction. Peers cannot move the time beyond those two, so even if all of them lie, a right clock expires nothing early.
- **The number.** The node that is ahead now keeps all 248, and the one that is behind refuses all 200.

## One range of times

The rules below had the node *decide* whose clock was right, and then act as if it were sure. Each remembered something else for some other time:
votes for a clock, the last count, a probation, and three files. [L37](../bugs/closed/L37-paused-machine.md) and a dozen more bugs lay in the gaps between them.

One rule has replaced them, and needs no such decision. **The node keeps the range of times for which it has credible evidence, and each action goes by the end that is safe for it.**
It deletes, and passes over a parent, by the earliest. It accepts only what lasts by the latest too, and denies nothing while they disagree.
Evidence against a clock counts until it is withdrawn, outvoted or a lifetime old. Evidence for it counts only while its source still says so. [The API](../../docs/api.md#time) has the details.

A time is credible if half of the votes stand for it, since a node that shares an error with one of its two peers hears just what a right node with one wrong peer does.
That costs [needless `busy`](../bugs/closed/T13-one-netgroup-is-outvoted.md) and [late expiry](../bugs/closed/W106-expiry-waits-for-wrong-peers.md). It also ends what is said below, under "Who votes", of ties and of clocks that were once confirmed.

## What was wrong

The old clock had three rules, each made for one failure. A jump forward was ignored for a lifetime. After a start nothing was
deleted until peers confirmed the time, unless the pool was full or a write had failed. And a node was `busy` if all its
outbound peers, two at the least, were a whole lifetime away. An outside audit found cases that none of the three covered.

These are real processes, with the clock and the failed write from `audit/shim.c`, one run each, before and after:

| The node | Before | After |
|---|---|---|
| Starts 8 h ahead with a full pool, and is then put right | 0 of 248 kept | 248 |
| Starts 8 h ahead, and a write fails | 0 of 200 kept | 200 |
| Starts 8 h ahead among three right peers | 404 for all 200 that it had accepted | Serves all 200 after 0.19 s, and 503 until then |
| Is 3 h behind, with one outbound peer; with only inbound ones | Ready, and accepts 200 of 200 | Not ready, and accepts none |
| Is 2 h 1.5 min behind, so that a payment would live 30 s | Ready, and accepts 200 of 200 | Not ready, and accepts none |
| Is alone, and is killed and started 3 h behind | Accepts 200 of 200 | None |
| Is new, cut off and 3 h behind, and our own client submits | 200 OKs, all lost | The client sends nothing, and says why |
| The same, and a client stamps by the node's clock unchecked | 200 lost, unlogged | 200 lost, logged and counted |

The last row stays, because such a node has no evidence at all, and a node that is cut off has to accept. The same cases are in
`cargo test -p tidewire clocks::` and `cargo test -p tidewire-protocol clock`.

## The options

**Go by the peers' median**, as Bitcoin Core did until version 27, within 70 minutes of its own clock. It fixes a wrong clock
instead of refusing to work with it. But whoever has most of a node's links could then expire its pool, and a limit on
the adjustment only limits how early. I did not build it: no measurement would have made that acceptable.

**Keep confirming only, and close each gap.** Dropping the exception for a full pool is one line. But then a node with no peers
deletes nothing for a lifetime after each start, and one that restarts every hour never does. That exception existed because the
node forgot the time when it stopped.

**Remember the time.** With a record in the folder, a node that is alone expires its pool at the pace that it would have if it had
never been down. The record also refutes a clock that has gone back, and a jump while running becomes the same case as a
jump across a restart. This was chosen.

The record cannot be the last wall time, or the last time of admission, which the log already has. A node that started ahead would
write its error down, and believe it at the second start. So it holds the reckoning, which moves ahead of the steady clock only
when peers confirm a time, or the wall clock has stood unrefuted for a lifetime.

## Who votes

Each outbound peer has a vote, and all inbound peers share one, which says only what all of them say. So a node with only inbound
peers can be refuted, and a hundred inbound attackers weigh no more than one honest outbound peer.

A majority of the peers that are present is not enough. In a story with seven nodes, of which two lie, a partition that left a node
with the two liars made it `busy`, under the old rule too. So a clock that has been confirmed, and not stepped since, is refuted only by a
majority of as many as confirmed it. That also settles most cases of two nodes that disagree: the one whose clock stepped gives way.

A reading from a peer is a lower bound, since it may have waited in a queue. So "this node is behind" needs no slack, and "this node
is ahead" gets 10 s. What waited through a pause is not counted at all. Otherwise a node that was paused for three minutes
and then cut off would stay refuted by its own backlog.

## What it costs

- A node that is alone, with a full pool, stays `busy` after a long downtime until the pool would have had room without the downtime.
- Two nodes that start with clocks far apart, and have only each other, are both `busy`.
- A node that starts ahead still hides its pool until a peer refutes it. Nothing tells that from a long downtime, after which
  it must not serve what has expired.
- If a node's clock is ahead and most of its peers confirm the error, it deletes early. An attacker who is all of a node's peers can do that.

## Wrong guesses

- I had the reckoning recorded at each tick of 100 ms. A test that accepted one payment and stopped at once left no record, so it is
  now handed to the pool at each acceptance. It is written in the background: a kill within a moment of a new folder's first OK
  leaves none, which delays deleting and loses nothing.
- I expected the client to need only its own clock as a check. That would have locked out every phone with a wrong clock, which
  stamping by the node's time was meant to help. It takes a node's time if the node's peers *or* its own clock agree. The same check
  now guards wrapping a payment anew, which a node an hour ahead could provoke by calling a good stamp too old.

## The search

`crates/protocol/tests/true_time` runs up to five whole relays through steps, drift, halts, pauses, restarts, reboots and cuts, and knows the true time.
It works out from the messages and the faults whether a node had evidence, and demands that no OK lives under a `ttl`, nothing is deleted early, no child comes first and nothing alive is denied.
A second search boots one node again and again, each time with any clock, and found [L68](../bugs/closed/L68-step-back-and-a-boot-ahead.md) and [L70](../bugs/closed/L70-boot-drops-a-word.md).
CI runs 40 seeds of the first, and 200 of the second. The first has found two bugs in the one rule before that was released: a tie forgot the time that agreed with the clock, and after a pause a peer's step back went unheard.

On `9969ad98`, 150 of 564 seeds fail. Among the shrunk histories are those of L37, L39, L40 and L45. Those of L38, L41 and L42 were not seen, since a history ends at its first failure, and that is mostly a tie.
It imitates the folder, has no netgroups and no liars, and excuses a listener as soon as most of its diallers are wrong, so it did not find [L49](../bugs/closed/L49-listener-left-with-a-wrong-dialler.md).
