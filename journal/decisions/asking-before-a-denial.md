# Asking the peers before a denial

**Status:** current, but an absence now [takes every peer's no](every-peers-no.md).

**Problem.** A 404 rested on a standing proof that the node held all that its peers did. No such proof can cover what a peer accepted a moment ago,
or what a peer holds that could as well be lying. On a line of 150 ms, `c1710f9c` gave 404 or `clock` to 12 of 12 requests for a payment that its only peer had just accepted.

**Choice.** Keep that proof as a gate, and also ask the peers about that very ID, after the request has come (`denial/`). That is Raft's ReadIndex beside its lease.
Among 32 peers, 600 of 600 such payments are now served, and a 404 takes 16 ms in place of 1.

## Options

Two prototypes came first. Their figures are their own.

| Design | Result | Verdict |
|---|---|---|
| Ask, and delete the proof | Cured most of the open wrong answers. But 109 stories that had passed failed, 11 of them by a wrong 404, chiefly where a holder had left. Overhead among wrong clocks rose from 25 B to 193 B | Rejected: a peer that has gone cannot be asked |
| Ask beside the proof, fetch nothing, and leave older peers out | Broke nothing. Healthy nodes forwarded whenever the asker had few peers, so a 404 in a small network took several round trips | Its gate is kept |
| Ask beside the proof, with the first one's rules for whom to wait for, its fetch and its surveys | Judged by 404s, 8 stories and seeds that were expected to fail now passed. One other failed, since it demanded W48's wrong 404. The other 792 ended as before | Chosen |

The question can only turn a 404 into a 200 or a 503, so it cannot bring a wrong answer that the gate alone did not give.

## The decisions within it

- **Half an ID.** With the whole ID in the question, any stranger could say "yes" to everything. With half, a "yes" proves knowledge, so it can be believed from anybody, at any distance.
  That is what ends the choice between believing a liar and denying an honest holder's payments ([W48](../bugs/closed/W48-backlog-that-comes-by-other-peers.md), [W184](../bugs/closed/W184-what-a-dialler-has-shown.md)).
  32 bits in the question would have saved two fifths of its bytes. But a second ID with the same 32 bits is cheap to make, so that was dropped on paper.
- **Inbound peers get the whole wait.** The first prototype gave them about 300 ms, which denies what a dialler on a long line has just accepted. The price is that a dialler can slow every 404: to 2.5 s, or to 1 s if it has never been of use.
  None is *needed* beside a sure outbound peer, unless it delivers a backlog, so none can cause a 503 by silence.
- **A healthy node forwards only along a line.** To forward always would multiply each question by the links, and cost a second round trip. Never to forward keeps [W185](../bugs/closed/W185-doubt-fades.md)'s limit.
  So a node forwards if it may lack something, or if both it and the asker have one outbound peer. Where every node has two or more, and only the first layer is behind, the hint to forward is still Unfed, which fades after 16 links.
- **A second visit is neutral.** If a node that a wave reaches again said "sure", an asker's own word could come back round a ring, and overrule the one peer that doubts.
- **Nobody is asked while the gate is shut.** That could serve a payment from the tail of a backlog. But the contract says 503 there, a client at a cut-off node would wait 2.5 s for it, and a heal would carry every poller's questions, forwarded by every node. Not built.
- **Older peers are surveyed.** A pull of one page of a filter would be an exact question, and a fetch too. But it waits behind the backlog, and a congested peer refuses it. Not built.
- **One link for each peer.** Two listeners that have dialled each other would otherwise pay twice.

## Measured

`audit/misses.py`: one node with 32 outbound peers and one inbound, 34 processes on four shared cores, the optimised dev build, single runs. `c1710f9c` is a release build.
Delivery is at 1,000 tx/s, to the last of eight nodes.

| | `c1710f9c` | Now | Now, among peers of `c1710f9c` |
|---|---|---|---|
| Just accepted by a peer, and served | | 600 of 600 | 600 of 600 |
| A 404 on loopback: median, p99 | 1.1, 5.8 ms | 15.9, 21.5 ms | 15.0, 20.7 ms |
| With one peer 200 ms away | 1.1, 6.3 ms | 208, 218 ms | 208, 219 ms |
| 5,000 misses a second | 0.8, 6.1 ms | 24, 36 ms | 28, 149 ms |
| Their bytes, both ways | 0 | 1.68 MB/s | 1.20 MB/s, in another run |
| The node's share of a core then | 43% | 75% | 95% |
| Delivery at p99, without and with them | 242, 236 ms | 233, 224 ms | 233, 235 ms |
| One peer frozen for 14 s | | No 503 in 1,100; 2.0 s at most | The same |
| Overhead with nobody asking | 10.2 B | 10.4 B, and 10.0 in another run | 9.8 B |

## Wrong guesses

- **That batching was the only delay.** The first 404s took 36 ms on loopback, over the limit of 30. The relay's thread [naps](../../crates/node/src/pace.rs) for up to 13 ms, and did so before the question and before the replies.
  With no naps while a client waits, and batches every 9.6 ms in place of 12.8, it was 16 ms. The two were not measured apart. At 5,000 misses a second they raised the node's share of a core from 57% to 75%, and the bytes by 4%. Most of what is left is the peers' own naps.
- **That a budget in bytes bounds forwarding.** On a line, a question goes to one peer, so the bytes allowed 95,000 IDs a second. A flood then used up the forwarder's share of look-ups at that peer, and an honest asker got 503.
  It showed only when the budget for look-ups was raised, since that had been throttling the flood. Forwarding is now also bounded in IDs.
- **That replies are small.** A question about what a node holds is answered with as many bytes, whatever its cap on upload. Replies with over two remarks now have a budget.
- **That a full peer's doubt is like any other.** A full node cannot pay a debt by holding, so it stays unsure. Its peers then gave 503 for good, though they heard from all its sources, and [H26](../bugs/closed/H26-one-full-peer-unsettles-the-rest.md)'s case failed. A peer that is bypassed now counts as neutral about an ID. To do the same for a range gave a wrong digest in the oracle's world 915752, so at first a node with no other outbound peer refused all digests.
  But the comparison had waited for neither the full peer nor its inbound sources. It now needs them all, and ranges are treated like IDs (`bypass.rs`: `nor_does_it_stop_their_digests`).

The store looks half an ID up in one block of its index, and does not read the slice. That was not measured by itself.

## What it costs

- Peers [learn of each miss](../../docs/threat-model.md#what-a-question-reveals).
- One client can use up the budget, and then all get 503 for misses. With 150 peers that budget is about 1,200 misses a second.
- A line of healthy nodes that is longer than 2.5 s gives 503 at its far end.
- A `GET` now fetches. So a test that polls one ID no longer shows that the flood or the repair has delivered it. A listing does.
