# A slow node rests, and its peers do without it

**Status:** current. It closes most of [T180](../bugs/open/T180-starved-machines-stop-answers.md), and leaves [every peer's no](every-peers-no.md) as it is. [The protocol](../../docs/protocol.md#resting) has the rules.

## The problem

If eight nodes of 100 got half their processor time, the healthy ones gave no 404 and no digest (`audit/cases/slow_nodes.py`). On five cores `0b314b36` did worse than that: the whole network collapsed, and six idle minutes later every node
had 256 gaps and the pools still differed. A slow listener admitted 20 tx/s, and a fifth of its time went into saving gaps.

One slow peer is enough. Its peers wait for its "no", forward their own peers' questions to it, and doubt the stamps in which it is mute, which binds all *their* peers. So the cure has to work for every link of every slow node.

## The choice

**The slow node stops being needed.** It answers `busy`, so it gains nothing that only it holds, and gives one *statement* of its pool. A peer that holds all of that has been shown nothing that it lacks.
If it had dialled the node it leaves, with no gap. If the node had dialled it, it takes the node for a stranger, as it would after a redial.

- **The peer decides, not the slow node.** So a dialler with no other listener stays, and a payment that is stuck at the slow node keeps every link and every refusal.
- **The node keeps all its outbound links.** Starving it draws no slot anew. Its diallers keep its slot as a lost peer's, and are back after the rest.
- **A peer's word is no proof.** The statement is parities, at about two bits for each transaction, and a fingerprint of each side.

## What was tried

Sixty real nodes on six shared cores at 2,000 tx/s, of which three listeners and three diallers are slow. Each figure is one run of a dev build: the healthy nodes' 404s, from 12 s into the fault.

| Design | At half their time | At a quarter | Why it fell short |
|---|---|---|---|
| A trial on 0.3.0, with 100 nodes: the node closes most links itself, and names what is unconfirmed | 0, 99.5, 12, 97% | 48% | By reading: its fingerprints and its muteness leave gaps at both ends, and it is still needed on the 8 links that it keeps |
| It rests, and each peer asks it one question | 21, 84% | | Peers that it had supplied never left, since an announcement is kept for 30 s after its cover. Its history waited for idle time that never came, so its suppliers fell silent |
| And it puts its backlog first, as after a start | 99.6% | 0% | The question waited up to 12 s behind the node's unread messages. By then the range was too narrow |
| One statement for all peers, unasked | | 0% | 32 to 64 of its own payments were stuck there for 30 s |
| And it pushes those beyond its credit | | 0, 52, 0% | See the wrong guesses |
| And more groups, and a rest that lasts | 100%, with 50 nodes and round trips of 25 to 135 ms | 98.8, 96.8% | |
| The same with 100 nodes at 1,000 tx/s, of which eight are slow | 64, 96.7, 0% | | On those cores the healthy listeners were short of time too. So a fifth of the diallers found too few prompt peers to leave, and rests ended too soon |
| As it is: a peer that is short of time but keeps up counts as prompt | 98.8%, with those 100 | | |
| The same at 2,000 tx/s, which is the case itself, on six cores for its eight | 100% | No result | At half, digests were 94.4%, so **the case failed.** At a quarter, the run had not ended after 110 s, where 80 are usual. Neither was traced |

## The trial's two short digests

At a quarter, 2 of the trial's 483 digests left out an accepted payment. Its logs are gone, but its conditions show the cause. A starved node reads receipts late, takes its uplink for backed up, and announces in place of pushing.
It then reads the request after the announcement's 6 s. So the payment stayed on that node alone, for 30 s here. The trial's node had closed most links and went on accepting, so a digest at a node that was *not* its peer left the payment out. The promises allow that, and a user would not.
Now the node accepts nothing while it is slow, and no peer leaves before it has those payments. In 17 runs of these designs, none of about 8,000 digests left one out.

## Wrong guesses

- **That the node must shed outbound links.** What costs is being needed. With 32 links on which it is a stranger, a dialler at half its time keeps up.
- **That a claim which names its IDs is the root.** It is one of four things that a slow peer leaves, beside fingerprints, marks and the wait for a mute peer. A proof of the whole pool ends them all.
- **That `gaps_of` says what a link would leave.** It leaves out what is not yet overdue, until the peer has gone. Two diallers kept a gap, which stopped 45% of the nodes.
- **That the parities need groups only for what has come.** A stuck payment arrives last, when its group is full, and was then never explained.
- **That a rest must end as soon as a third of the peers seem late.** One hiccup keeps a mark firm for 4 s, so rests ended and began again, and more payments got stuck in between.
- **That a rising flood must put a rest off.** A starved node's own rate rises and falls, which cost 4 s. It goes by fresh echoes instead.
- **That a node which is late among prompt peers is slow.** In a simulated heal on a fifth of a core, the first nodes to fetch the backlog rested, and 0.3% of answers were `busy`. So a replay that came before the lateness now explains it.

## What it costs

- A slow node's clients get `busy` until it has had time to spare for 3 s, or has kept up for 15 s without any. Before, a dialler at half its time still served them. Each relapse within a minute doubles those times.
- Each peer reads the statement in 2 to 3 ms at 2,000 tx/s, and gets about 6 kB.
- About 530 lines.

## What is left

- **The first 5 to 10 s.** The node has to be short of time for 1.5 s and a second late, and then its statement has to get out.
- A link that ends amid all this can still leave [a gap though nothing is lost](../bugs/open/T600-gap-though-nothing-is-lost.md). In one run, one at a healthy listener outlasted the 30 s in which the slow nodes are to be whole.
- No rest begins while a third of the node's peers are short of time themselves, or for two minutes of a heal or 15 s of a start.
- A node in a light flood never rests, since no mark then says whether its peers are late too. Nor does one with under three outbound peers of this release.
- Among stamps from wrong clocks, the sides differ until the range takes in all of those. That takes five questions, and fails beyond 262,000 transactions.
