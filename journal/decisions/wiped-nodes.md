# Wiped nodes vouched for each other

**Status:** current.

- **The problem.** Three nodes that had restarted with empty folders, linked to each other and to one full node, said that they were ready while they lacked tens of thousands of transactions.
  A node went by the median of its outbound peers, and two of those three agreed with it.
- **The choice.** Agreement proves nothing, so one peer that holds more outweighs all the rest, whoever dialled. It is believed for 30 s, and for longer only while a backlog really comes.
- **The number.** In the test of that case, a node was ready while it lacked 28,225 of 42,000. Now it lacks none. The price is that one liar can delay a start by 30 s, or by 35 [since a later change](readiness.md#the-flood-brings-old-transactions-too).

## How I knew

This was in the first design, and the second keeps the rule. One peer that held more could [already](readiness.md#the-last-look) keep a node from being ready, but that veto had four holes. It belonged to outbound peers only. It held for an instant, so the others could clear the node between two probes of the peer that knew.
A peer lost it by being slow. And it ended 30 s after *most* peers had last shown a backlog, which for wiped nodes is 30 s after the start.
Three stories in `stories/readiness.rs` fail on the old code: a long catch-up, a full node that is slow to speak, and one that is met late.

My first stories passed on the old code. The full node offered its history unasked, as submissions that had reached nobody, and with a fast line the wiped nodes overtook each
other, which kept the median honest by luck.

## Who can be believed

All of these were only reasoned about, but for the last.

| | |
|---|---|
| A bit in each probe, for whether its sender has caught up | Nodes that start together would wait for each other, and one that is wrongly ready would pass that on |
| Every peer, until it fails to deliver | A liar comes back under a new key, or refuses every reconciliation, which is no failure. An honest peer that three wiped nodes overload does fail |
| Each peer, for some time | Each new key gets that time afresh |
| **Every peer, for 30 s of the node's own, which a fetched backlog renews** | Renewing takes 500 valid transactions and a second of traffic, and then the node really did lack them |

A node that is already in service is a better target, so there the backlog must have doubled its pool. Otherwise one inbound link could take every listener out of its load balancer.

## When the only holder cannot read

An outside audit made the full node's disk fail for 45 s. The wiped nodes ran out of their 30 s, became ready, and answered 404 for 31,162 of 32,070 transactions.
No signal can tell that peer from a liar, since a liar can send whatever it does. A longer wait only moves the limit, and an endless one lets any peer keep a node out of service.

So the two things that readiness had meant were separated. After 30 s the node is fit for use. But while a sync peer still shows more, or will not say, the node does not call anything *absent* that was
stamped before its return. The ID has the time in it, so newer payments get their 404 as usual. A liar can now only keep it from answering 404 for old stamps, until they expire.

The next audit killed that holder, as its operator would, and all three said 404 within 60 ms: a sync peer that had gone showed nothing. A healthy holder that was restarted during a catch-up did the same.
So the node now stays *unverified* for 30 s after such a peer has gone. At first it always did, and the audit's rolling restarts then failed: ready nodes refused listings although other peers had long
sent it all. It now ends once the node holds as many as that sync peer had shown, and until then the node is not ready either, unless its 30 s are up. If the only holder stays away for longer, no node can know.

## Under churn

The rare wrong `ready` would not show: at `55ab14a`, `churn.toml` with 24 nodes, 8 links and 300 tx/s kept it in all of 1,131 simulated returns. So I made it harsher, with 32 nodes, 12 links,
100 tx/s, a kill every 3 s, a pause every 5 and a cut every 7, and counted without the checker's excuse of 3 s. Seeds 1 to 16:

| | Ready too soon | Ready after: median | p90 |
|---|---|---|---|
| Before | 1 of 3,994 | 6.3 s | 15.8 s |
| Waiting for every peer to cover the return | 0 of 3,568 | 13.6 s | 20.3 s |

One against none shows little. I put the longer wait down to peers that were paused, which take 10 s to be given up. So a peer that has shown nothing and then falls silent for 2 s is no longer
waited for. That form, which I did not time, **broke `ready` once in six runs** of about 230 returns each, with seed 1.

I traced that one. The origin was cut off just as it had accepted the transactions, and was paused before the cut ended. So they set out 24 s late, and 1.5 s before the node became ready.
Ten of the node's twelve peers had answered within the last 0.3 s, and none had shown anything more. The checker excuses what a fault has held back until the last 3 s, but does not follow it through two faults in a row. I left the verdict as it is.

The ping now goes to every peer, so the origin of a stranded transaction is heard even if it dialled in. But what reaches a node's peers after their last answer, it cannot know of.

In the second design, two of eight seeds of `churn.toml` (40 nodes, 8 links, 1,000 tx/s) broke `ready`, by 3 and 18 transactions. Sync peers are done one by one, so the first one's answer could be seconds old. With a last look at
those, one of eight did, by one transaction. In each case a fault had held them at their origin until 3 to 4 s before. That became rarer when [answers were made to expire](readiness.md#an-answer-expires).
