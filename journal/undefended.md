# Broken limits and undefended attacks, in detail

[The threat model](../docs/threat-model.md#what-is-not-defended) sums these up. This page has their conditions and figures as they were known at `2919f435`, in [the journal's words](glossary.md).
It is not kept up to date: [the known issues](../README.md#known-issues) say which bugs are still open.

## What is broken

[The known issues](../README.md#known-issues) name every open bug. This section has figures for those of delivery, time and bytes. What names no bug here is part of T9.
The journal says which tests show these: [T7](bugs/open/T7-heal-short-of-processor-time.md) for the first under "Time", and [T9](bugs/open/T9-other-broken-promises.md) for those that have no file of their own.

### Time

Unless they speak of real nodes, these were simulated, on networks shrunk by `tidewire-lab sweep` or drawn by `tidewire-lab sim search`. All that was accepted there did arrive.

- **A heal is short of processor time.** [10,000 real nodes](decisions/ten-thousand.md) with a fifth of a core each took 44 s at 3,500 tx/s, and 14 of them had not finished when the run ended.
  A hundred that fill 32 cores take 13 s, or [25 to 27 s on Kestrel's rig](../results/archive/rig.md). Those figures are of 0.1.0. With 32 links and a fifth of a core, [this release does worse](bugs/open/T37-long-heal-collapses.md).
- **A heal may take over 30 s if the flood is crippled.** It took 30 to 47 s in 17 of 20,000 seeds of the search. Each had narrowed the short IDs, or switched part of the flood off.
  The 16 that were recorded [now take 9 to 24 s](bugs/closed/N11-thin-backlog-heals-late.md), but so large a search has not been run again.
- **What a listener accepts just as its uplink turns too thin** can take [over 10 s at p99](bugs/open/T2-accepted-before-noticing.md), once 25 s on crowded processors, and far longer if a hundred links share a line of 160 kbit/s.
  [Most of that is TCP's backlog](decisions/thin-uplinks.md#what-tcp-has-already-sent).
- **What a node accepts before it has noticed that** takes the longer, the more it is offered and the larger the payments: [up to 90 s](bugs/open/T2-accepted-before-noticing.md#the-search) at eight times its line.
- **A hiccup of all of a node's first hops, on long paths,** can still [pass for a thin uplink](bugs/open/T3-busy-with-an-idle-uplink.md), and make it `busy` without cause.
- **A node that no honest peer hears** [can still blame its uplink](bugs/open/T24-busy-though-no-honest-peer-hears.md): for 6 s after a silent cut if that was thin, and for as long as strangers that read slowly are its only peers.
- **A node that has noticed a thin uplink** answers no probes while some outbound peer answers its own. It still sweeps every peer, and is swept by one at a time.
  If its peers have no other way to each other, [they can be a minute behind](bugs/closed/N26-thin-uplink-between-peers.md), or more if it has accepted a backlog. It is then `busy` until they have caught up.
- **A heal or a catch-up on crowded processors** can [pass for an overload](bugs/open/T4-overload-cycle.md#what-that-rule-does-on-crowded-processors). Five real nodes at 1,250 tx/s were `busy` for 3% of requests.
- **A burst on cold links**, in a small network, can [pass for an overload](bugs/open/T25-a-burst-on-cold-links.md), and make nodes `busy` without cause for up to half a minute.
- **Under an overload**, `busy` can [outlast it by more than 10 s](bugs/closed/T12-overload-cpu-is-later.md). What one starved node among sound ones accepted has taken 16.5 to 37.9 s at p99.
  Thirty real nodes on four cores, whose clients try for a minute, took 20 s at p99 before the last rule was added. Before [the fix of T4](bugs/open/T4-overload-cycle.md), and not measured at that size since, thirty real nodes that were offered 120,000 tx/s took 20 to 47 s, which is [worse than the first design](../results/archive/rig.md). Those runs ended before all had arrived. One that was left to finish was complete, with the slowest at 106 s.
- **Nodes that are short of processor time** raise the others' p99 to 1.1 to 1.8 s in `slow-cpu.toml`, where a fifth more than usual is allowed.
- **Faults that follow each other for minutes** took p99 to between 10 and 14 s during one of them, in 4 of 100 runs of [a much harsher `churn.toml`](decisions/readiness.md#the-last-two-causes).
- **A heal can cost over 1.1 bytes for each that it gains** at the worst node, in the uneven partitions.
- **`busy` without cause** came in 67 of 20,000 seeds of the search. Those that were read had few nodes, and bursts or a storm of retries.
- **Clients' wrong clocks cost processor time:** 1.8 times the usual if 5% are wrong, and 2.5 times if all are, on a hundred real nodes or more. The aims are 1.2 and 1.6. The slowest delivery took 2.8 s.

### Bytes

- **[Overhead grows by over 30%](bugs/open/T8-growth-from-8-links-to-32.md) from 8 links to 32** in two shrunk scenarios: `sim-uneven.toml`, on one seed of two, and `no-upstream.toml`, which switches the flood off. In `odd-clocks-clients.toml` it is 43% over 10 s, and 23% over 24 s.
- **Strangers can make a node exceed a low `--max-upload`** [for some seconds](bugs/closed/T21-comparisons-exceed-the-cap.md) on each new link, and by as many short refusals as they send questions. Peers that are only catching up do not.
- **At 70 tx/s, listeners with 8 links pay more than they did:** [60 B, where the first design took 41](../results/archive/rig.md). Probes keep one pace however many links there are. That is why overhead no longer grows there. Nodes that only dial pay 8 B in place of 21.

### Attacks

[The threat model](#what-is-not-defended) has the details, and says which were measured.

- **The bound under siege is 7 s and 14 round trips**, which is over 10 s if the honest peer is more than 210 ms away. If that peer is inbound,
  or the payment is from a client with a wrong clock, the bound is [that of the sweeps](../docs/threat-model.md#three-rules): up to 12 s more, and 12 s for a fresh stamp to age.
- **Peers can make a node `busy`**: by sending no receipts, until it has found a peer that does, and for longer if they are three in four of its outbound peers.
- **Half of a node's outbound votes can make it `busy` for its clock**, and [so can whoever a cut leaves it with](bugs/closed/T13-one-netgroup-is-outvoted.md). All that were drawn from one netgroup have one vote.
- **A slice that is [stuffed with millions](decisions/stuffed-slices.md)** takes 1.5 to 1.7 times the usual memory, but took 2.35 times at nodes that were overloaded as well.
  A wiped node needs over a minute for one million, and a miss there can take over 10 s. It costs far more processor time if many peers keep pulling it.
- **With three listeners in ten hostile**, honest listeners pay over 20 B of overhead at 1,000 tx/s for [13 of 24 ways of attack](decisions/siege.md#what-hostile-listeners-cost), and 85 B for the worst.
  They pay 19 B there with no attacker. The mix of all ways costs them 48 B among 10,000 simulated nodes, and 22 B on real ones at the peak.
- **A besieged node** took 109 MB on real processes, which is over twice the usual.

## The limits on each peer

| | For each peer | For all together |
|---|---|---|
| Processor, for comparing and pulling | A token bucket that starts empty, gains 1 ms a second up to 8 ms, and 4 µs for each transaction that moves. Reads are charged before they are made | 10 ms a second more, for whoever comes first. At those charges, 152 peers can waste a sixth of a core. The node's own pulls of what they claim have buckets of the same sizes, so they never use up what it has for answering |
| Processor, for splits and passes | The same again | The same again. Each late stamp that is admitted adds 0.5 ms, up to a fifth of a core. |
| Processor, for hashing slices again that have changed, and for probing an inbound peer | 1 ms a second, up to 8 ms. Beyond it such a range is taken to differ, and that peer is only pinged | 50 ms a second more, for whoever comes first. By their charges all three sets give 120 strangers 0.63 of a core. [On a busy machine they have taken all of one](bugs/open/T26-strangers-splits-take-a-core.md) |
| The relay's thread, for all that a link causes, decrypting and decoding included | As much time as any other link that wants it, by measurement, and 20 µs more for each new transaction that it brings. Sending it the flood is not charged. A new link has no savings | Inbound links have one queue, with room for 256 KiB of messages, and outbound links another |
| The validity rule's threads | The same | As much for outbound links as for inbound ones, or for all clients. An eighth as much for backlogs |
| Messages waiting to be sent | 1 MiB of memory | 16 MiB for inbound links, and 64 KiB for each. Whoever has the most, of those that take nothing just now, is closed |
| Circuits | 8 new ones a second and 128 at a time, for which 1 MiB may wait in all | 16 MiB waiting. 64 end at the node, each with the budgets of an inbound peer. The link with the most loses its oldest |
| Transactions owed in the flood | 64, and what it has earned, up to 131,072. From 16,000 tx/s, an upstream peer's floor is 8 ms of the traffic. That is broken ([T9](bugs/open/T9-other-broken-promises.md)) while a heal strains the node, when an upstream peer's floor can be 1,024 | |
| Transactions owed in pulls | 8 to 64, and what it has earned, up to 32,768 | |
| Announced short IDs that wait | About 1,024, or eight times what it has earned; 262,144 from an upstream peer. Each for 2.5 s | |
| Claimed slices | 256, and what it has earned; 4,096 from an outbound peer. Each for 10 s. And about 1,024 that a pass has found | |
| Pushes | Its window, with a floor of 128, or 16 ms of such traffic for the upstream peer of a node that only dials, and none for 5 s or more once over one in 256 is wasted | |
| Subscriptions | One a second | 10 slots, and 24 peers if they insist |
| Bodies waiting to be sent | 98,304, as entries, of which 8 body batches are with the driver | Beyond 200,000, a pull gets 256. The answers that they are part of may take 8 MiB, and 64 KiB for each link |
| Bytes in the answer to a pull | 1 KiB for each transaction that it may owe, twice what it has just been sent, and one transaction | A slow peer rests while more is owed than came in 2 s, or 128 KiB |
| Upload | Its turn, and [a share](bugs/closed/N30-strangers-use-up-the-room-for-answers.md) for answers to its comparisons | `--max-upload`, under which pulls get only what the flood leaves. Answers to probes on new links, and refusals, [can exceed it](bugs/closed/T21-comparisons-exceed-the-cap.md) |
| Orphans | 64 KiB, and as much as it has had admitted, up to 16 MiB. Beyond that it is asked only for what could be a parent, for as long as that gets anywhere, and for what is new, until 4 MiB of that in a row has been orphans | 32 MiB, of which 8 beyond their shares. Whoever is furthest over loses some. Only 128 peers that have left keep any. The IDs of 65,536 that were lost are kept, and 32,768 parents are looked up again in a tick |

The token buckets for comparing and pulling grow in proportion once the node admits more than 7,000 transactions a second.

## What a question reveals

Before a 404 or `clock`, a node asks all its peers, inbound ones too, and they may forward the question.

| Who | Learns |
|---|---|
| Every peer | That a client of this node, or of one behind it, has just asked for something with this slice of 64 ms and these 64 bits of hash. The question's fuel shows whether it began at this node |
| A peer that has the payment, or gets it later | Which payment that is. So whoever links to many nodes can tell at which of them a payee polls, and a payer that asks before its payment has spread |
| Whoever asks | Whether a node holds a payment whose ID it knows, and so when it arrived there |

A question names no client, and the ID cannot be worked out from it. A client that must not be linked to a payment should follow `/v1/admissions`, which tells peers nothing.
With `wait=`, there is a question only if the time runs out.

A hostile peer can slow every 404: to 1 s if it has only dialled in, and to 2.5 s otherwise. An outbound one can turn 404s into 503s for 30 s in ten minutes by not saying, and for as long as it also delivers old payments.
Any peer can stop the 404 of an ID that it knows. By sending a wave ahead of its origin, it can keep others from forwarding that wave, but not from speaking for their own pools.

A digest or a whole listing tells all peers which stamps a client has asked about. **A peer can stop those for a slice, until it expires, by naming an ID there and never sending it.**
A stranger that has never delivered anything can do so too, but only at the node that it has dialled ([W356](bugs/closed/W356-strangers-name-lapses.md)).
No node could tell that from a holder that has died. It stops no other ID's 404, nor `/readyz`, nor a request with `partial=true`. The node's own peers refuse too: until expiry if the liar was an outbound peer,
and otherwise only while it stays linked and has been of use. Inbound peers together can have 4,096 IDs kept, and take no room from outbound ones. [Removing `missing.txt`](../docs/operating.md) forgets them.

## What is not defended

Whatever here breaks [a promise](../docs/promises.md) is an open bug, unless it is out of reach of any relay. If it names no other, it is part of [T9](bugs/open/T9-other-broken-promises.md).

Out of reach of any relay:

- **A node with no honest link.** It cannot tell that from a quiet network.
- **Floods below the protocol.** Whoever can fill a node's line takes it off the network.
- **The bytes of hostile links themselves.** An attacker can send a node as many useless bytes as TCP allows. Overhead is promised only among honest nodes.

Within reach, and not done: useless messages that are well formed are decoded before they are dropped, and their link stays. That can take all the time of the relay's thread that others leave, which is up to one core. It is a bug ([T26](bugs/open/T26-strangers-splits-take-a-core.md)).

Measured, in the simulator:

- **Delay, short of the bound.** With three listeners in ten hostile, the median time to the last node rises from half a second to
  about three. A sole upstream peer can hold everything back by 1.4 s for good, and keep its slot while it drops one transaction in 512.
- **The slots for downstream peers.** Anyone may insist, nobody is ever evicted, and holding a slot costs only the announcements. So 24 links
  fill a listener. Honest nodes then use other listeners, or the repair alone, which takes 2 to 3 s.
- **A victim's own submissions, in the first seconds of a siege.** Receipts can be forged, and the node learns better only once the
  repair has found the honest peer. It then announces the last 9 s to that peer. When 31 of 32 peers turn and withhold,
  their p99 is [6 to 9 s](decisions/overtaking.md). What the victim receives stays within the bound.
- **Overhead, under attackers that deliver.** Those that trickle or lag push much of the traffic into the repair, which costs more than the
  flood: 46 B at 1,000 tx/s and 85 B at listeners, the attackers' own announcements included. The mix in `hostile.toml` costs 10 B, and 15 B at listeners.
- **`busy`, by peers that give no receipts.** A node tries 32 peers in about half a second. If the honest one is far away, it can take its uplink for
  thin before that one's receipt has come, and turns clients away for a few seconds. If a node has dialled nobody and all its peers are hostile, they can [feign a thin uplink](bugs/open/T24-busy-though-no-honest-peer-hears.md) for as long as they like, by reading slowly.
  Once a node's line is full, three strangers can [pose as peers that have no other way](bugs/open/T269-strangers-cost-clients-their-rate.md), and each take a copy of what it accepts. Its clients then get a sixth of the line. Up to 16 can, as far as that leaves clients their usual rate.
  While it takes its uplink for thin, an outbound peer that withholds can tie up [more than the usual floor](bugs/closed/T23-late-behind-its-own-queue.md).

Seen by reading the rules, and played by no attacker:

- **Where a transaction came from.** A receipt or a push tells each of three first-hop peers that the sender is the origin. Simulated spies that hold 5% of the
  listeners [name 23% of origins, and with 30% they name 70%](decisions/origins.md). `--first-hops` trades that against time. A node's own record of who sent what is served only to its operator.
- **That a dialler has been there before.** A listener knows it by its [pseudonym](../docs/protocol.md#catching-up), through restarts, changes of IP address and Tor. Two listeners cannot match theirs,
  nor can one match a node behind a proxy with the same node without it. Removing `secret` before a start ends that.
  That is broken ([H82](bugs/open/H82-dialler-is-known-by-its-place.md)) for a node that uses no proxy, which also gives hashes of [where it runs](../docs/protocol.md#catching-up), which outlast that. Two listeners cannot match those either, but a peer can test a guess of its host name if it has no `/etc/machine-id`.
  A node that listens also tells all its peers [a name and an age](../docs/protocol.md#catching-up) of its folder, which are the same at every address and through any proxy.
- **An attacker can raise its worth by making transactions.** Without a validity rule, an outbound peer that makes more transactions than an honest one delivers wins every
  trial, and becomes a first-hop peer too. The honest link then serves by the repair alone. Orphans count, so they need not even be admitted.
- **Four such peers can keep a node in a catch-up, and be its main suppliers,** by making over a hundred transactions a second for it to pull. An honest peer that is inbound, or whose answers queue, is then
  [pulled from only once in 3 s](decisions/yielding.md#every-peer-gets-a-turn). A turn lasts while its pulls are prompt and bring something, and what a pass has found is kept for the next.
- **A quarter of a node's outbound peers** can answer slowly, on purpose or over jittery lines, while anyone feeds it old transactions. That [puts off](bugs/open/T7-heal-short-of-processor-time.md) its readiness, and the sweeps of honest peers that are
  inbound, slow or catching up, for 20 s, or for 90 s if it has also been short of processor time, most of its outbound peers or its own line are slow, and the old ones come at half the flood's rate for 10 s. Over 20 s is a bug ([T83](bugs/open/T83-starved-node-does-not-sweep.md)). A heal can then be late. That must then stop for 30 s before it works again. Probes and pulls go on.
  Meanwhile an upstream peer that withholds can tie up 1,024 transactions at a time, in place of 64.
- **Strangers that pretend to owe much** can slow the pulls from an honest peer up to ninefold, if that peer's own answers queue for over half a second.
- **Half of a node's outbound peers** can make it give up its downstream peers, for as long as they pull the same history from it at four times its traffic.
- **A forged receipt is believed** by the count of unbroadcast transactions, and by `until=relayed`. A node that is stopping compares with every outbound peer instead. If all of those
  are hostile, what only it holds stays on its disk. One of them can make each stop take its whole 5 s.
- **An honest link that is inbound.** It has only the passes' bound, which is over 10 s. A peer that dialled in does the probing, at its own pace,
  and gets no trial.
- **Stamps far from the present.** While late stamps are in flight, which anyone can arrange, all but the newest seconds are left
  to the passes. Under siege, a payment from a client with a wrong clock can then take over 10 s. So can one whose slice they are filling, while the node takes its own uplink for thin or is short of processor time.
- **The room that expiry makes.** It is a bug ([T114](bugs/open/T114-kept-for-peers-takes-clients-room.md)) that a stranger that asks about what has just expired has a full pool keep that for up to `--max-clock-error`, as [a new node needs](bugs/closed/N16-newcomer-among-full-pools.md).
  That takes 1.6% of the pool with the defaults, and no more however long he goes on. Up to 3% comes out of the reserve for peers, and only the rest out of the clients' room.
- **A seed that makes up keys** can have [four links](../docs/discovery.md#for-operators) from a listener that lacks others, in place of one. They add one vote on the time between them.
- **Upload, unless `--max-upload` is set.** A greedy peer looks just like a new node, and is served as fast as it reads. What it
  downloads also pays for its work.
- **A slice stuffed with millions, that really differs.** Each pull of it reads all of it, at 40 ms for a million. A difference of over 8,192 takes
  a pull for every 8,192 members. A peer with a full budget may ask for one such read every 8 s, and 120 of them can take
  more than half a core for each million. While more keeps coming there, a real miss in that slice waits some 30 comparisons for each million.
- **A wrong time, from half of the votes.** That [makes the node `busy`](bugs/closed/T13-one-netgroup-is-outvoted.md), since it looks just like a wrong clock that the other half share. It also answers 503 for what has expired by their time.
  Peers that were drawn from one netgroup have one vote, so if the honest ones all were, one outbound liar is enough. Without outbound peers, half of the inbound ones are.
- **An earlier time, from most of two or more outbound votes.** [The node serves by it](bugs/closed/W106-expiry-waits-for-wrong-peers.md).
- **Overload, staged by three in four outbound peers.** They can put a node behind by delivering slowly, and then outvote the rest. It
  says `busy` until 20 s after it last lagged, and reopens by degrees. If it is short of processor time, late receipts will do.
- **A slower rise in the load.** Strangers that are a third of most listeners' diallers, and lag under a flood of over 400 kB/s, can hold each node to 15% more than its clients' usual rate.
  A steady lag is ignored after a minute, and one that does not fall doubles that limit every 10 s from 25 s on. One that they let fall and rise again can hold it for as long as they go on.
  For 30 s after an overload, a single one that has dialled most listeners can do as much. A node that has just started has no usual rate.
- **A delayed `ready`.** Peers that claim what they never send can keep a returning node from saying so for 30 s, and from calling older transactions absent until those expire.
  Giving it something old to pull just then makes that 35 s. An outbound peer can [renew the wait](../docs/promises.md#what-ready-means) with one valid old transaction in 30 s. An inbound one needs 100 a second,
  unless no outbound peer is whole. An outbound liar that leaves, or any if no outbound peer is whole, leaves a debt that lasts until it expires.
  With false hashes alone it leaves stamps unproven for as long, which costs their 404s and the digests and listings that cover them, also at nodes that have no other whole outbound peer. So it does if it claims more, and passes on old stamps by the flood.
  While no outbound peer is whole and free of [caveats](../docs/protocol.md#catching-up), one that gives a caveat can do the same by its word alone, for as long as it is linked. Nodes that also dial each other overrule it.
  So can a stranger that gave one while the node was catching up, but only for the stamps of that catch-up, until they expire. `/readyz` stays 200.
  An outbound peer can also make a node that has caught up fail `/readyz`, by letting a backlog trickle, or by not being covered after a pause: for 30 s, and then for a twentieth of the time.
  While its debt lasts it is [visited](../docs/discovery.md#outbound-links), so such liars together can keep one outbound link beside the slots, and [what goes with it](bugs/closed/T35-visits-to-a-liar.md).
  While no node of a small network is whole, as after a start together, a stranger that refuses to compare, or says that it is catching up, keeps all from denying for as long as it stays linked. It looks just like
  an only holder that cannot read its disk. `/readyz` is 200 after 30 s, and denials begin within 45 s of its leaving.
- **Suspended denials.** While a peer claims more and delivers valid old transactions, a node that has caught up answers `not_ready` in place of 404. That takes one in 30 s from an outbound peer, or from any
  if the node has none, and else 100 a second. That is broken ([T68](bugs/open/T68-one-liar-of-two.md)): one lasts until that peer has been covered, or for an inbound one while it keeps that up, and 30 s more if it leaves after some 500. It stays ready, unless an outbound peer delivers 100 a second. Or it is sent more from before its return than it had caught up on,
  as any peer can bring about in a young network, and that comes from an outbound peer, or none of those is whole.
  To suspend its denials by their word alone takes all its outbound peers together, and a delivery must be renewed every 30 s. [Broken](bugs/open/T68-one-liar-of-two.md): one delivery will do, and so will half of them, or of all peers if it has none, also for a lifetime by refusing to answer.
  More than half can make it unready for 30 s at a time, unless they are [strangers](bugs/open/T72-one-word-of-a-stranger.md). So whoever does that to a node does it to those that are fed through it alone, up to 16 links away.
  One outbound peer can do it by its word alone while all the others are catching up, or while the node has no room, and for 30 s more. That is broken ([T68](bugs/open/T68-one-liar-of-two.md)) in that it then lasts for as long as the peer stays. If it leaves, that is a debt. While its outbound peers are all full, or are peers of a full one that it bypasses, so can anyone who links with it. While they are all full, so can anyone who links with each of them.
  It is [broken](bugs/open/T68-one-liar-of-two.md) too in that any one outbound peer can have what is not newer than its claim refused for 30 s, once in ten minutes, and until it expires if it leaves meanwhile. It looks just like [the only holder of a backlog](bugs/closed/W48-backlog-that-comes-by-other-peers.md).
  It is part of that bug that by a false hash and a slow answer it can have the stamps of that range refused for 30 s, and again after each prompt one.
- **Writes to `debts.txt`.** While strangers keep a node from being whole, what they claim is saved twice a second. 120 of them had it write 2 to 6 MB/s.
  They look like honest peers that it waits for, and saving less or later would let a crash lose what those have shown.
- **A carrier of [circuits](../docs/protocol.md#circuits) can read and forge all that passes**, and anyone can play one. It sees both ends' clocks, fingerprints and pulls, and knows their salt, so it can hide any difference on that circuit or make up a far end.
  That delays only what has no other way. It cannot forge a transaction, and a circuit has no vote on the time or the load, vouches for nothing and confirms no handover.
  A stranger that plays one stops denials only by delivering 100 payments a second, or 500 every 20 s. An outbound one [can by one in 20 s](bugs/open/T68-one-liar-of-two.md), and so can any far end behind it. Either can also do so by passing for an earlier release.
- **A full node's peers can use its uplink** to reach each other, with any bytes that parse, as they could by pulling from it. They take turns with honest circuits. Each stranger also adds half a second until two honest peers [meet again](bugs/closed/T43-strangers-dilute-the-crossings.md).
  A far end learns the round trip to the other, and can test whether that has a key which it knows. An outbound peer that says that it is full has one more link drawn, once.
- **Who a full node's peers are.** While it has at most 33, each of them can tell how many, and test whether a key that it knows is among them. No address is given.

## Two limits that are no loss and no wrong answer

**A child of an invalid parent enters once that parent has expired.** The contract demands that a peer's child does not wait for an expired parent, or a new node could never catch up.
Such a node has never seen the parent, so an invalid one, an invented one and an honest one are the same to it. Every answer stays true: the child is valid by its own bytes, and the parent is in none.
A node that happens to have seen the invalid parent could refuse the child. It would then differ from its peers until the child expired, and deny what they hold, which would be a wrong answer. So the check is the ledger's.

**Questions show where a payee polls, and a listener knows a dialler again through Tor.** Both give away metadata, and neither changes what is stored or answered. Each prevents a wrong answer or a lasting refusal:
without the question, a 404 could deny what a peer has just accepted, and without recognition, what a dialler had shown before a restart would stay in doubt until it expired. A payee avoids the first by following the feed.
