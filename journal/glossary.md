# The journal's words

The journal, and some comments and tests, use these terms. Many name mechanisms that are gone. [The manual's glossary](../docs/glossary.md) has the few that a user needs.

## Transactions and nodes

| Term | Means |
|---|---|
| **stamp** | The creation time that a client puts in a transaction. The ID begins with it |
| **late stamp** | A stamp that is more than 2 s old when its transaction is flooded, as after a retry or from a wrong clock |
| **body** | A transaction's bytes, as opposed to its ID. It is an *envelope*, with the stamp and the parents, around an opaque payload |
| **slice** | All transactions stamped within the same 64 ms: about 450 at the peak |
| **stuffed slice** | A slice with over 32,768 transactions, which only an attacker makes |
| **stub** | The ID of an orphan that was dropped for want of room. It keeps the body from being fetched again before its parent has come |
| **pool** | All the unexpired transactions that a node holds, on its disk. Bitcoin Core's mempool |
| **lifetime** | How long a transaction is kept: `ttl` and `max-clock-error`, which is two hours and two minutes |
| **accept**, **admit** | A node *accepts* a transaction from a client, with an OK. It *admits* one to its pool, from a client or a peer |
| **listener**, **dial-only node** | A node that accepts inbound links, and one that does not. A listener's *diallers* are the peers that have dialled it |
| **line** | A node's own connection to the Internet, which all its *links* to peers share. A *thin* one has too little bandwidth |
| **follower** | A client, such as a ledger, that reads all that a node admits. Its *cursor* says how far it has read |
| **patience** | How long a *client* goes on retrying |

## The flood

| Term | Means |
|---|---|
| **the flood** | The fast path: new transactions pass along a few subscriptions, and may miss a node. It does not use every link |
| **flooding** | What Tidewire replaces: announcing every transaction on every link |
| **upstream**, **downstream peer** | A peer to which this node subscribes for the flood, and one that subscribes to it. Both are a listener's *neighbours* |
| **trial** | A short subscription to one more upstream peer, after which the least useful one is dropped. In [the audit](../audit), a trial is one test |
| **rewind** | The last 2 s of the flood, which a new downstream peer is told of first |
| **first-hop peer** | One of the few peers to which a node sends its own clients' transactions |
| **conduit** | A node that only dials, and passes the flood on because a peer depends on it for that |
| **ration** | The share of a full uplink that clients get while older submissions wait for it |
| **receipt** | A first-hop peer's acknowledgement of such a batch |
| **tag** | The salted 20 bits that, with the slice, make a short ID. A *wide* one has 31 |
| **lag** | How long the announcements of a node's promptest upstream peer wait for their bodies. A node whose lag is too long is *behind* |
| **fair rate** | What every node may accept on top of its usual rate while the network is overloaded |

## The repair

| Term | Means |
|---|---|
| **the repair** | The exact path, by set reconciliation: nodes compare fingerprints of their pools, and pull what they lack |
| **probe** | The message that opens a comparison of pools. It is also the heartbeat |
| **parity** | Two bits for each transaction in flight, from which a peer can tell which of them the sender held |
| **crowd** | Gone, for [the mark](decisions/the-mark.md). The state of a busy node with many links whose echoes queue. It then compares only on links that have a *permit* |
| **pass** | A listing of every slice in which one peer differs, which leaves nothing out. What it finds is *owed* until it has been pulled |
| **strained** | Said of a node that is admitting a backlog while its outbound peers' answers queue. It puts off sweeps, and afterwards *spares* peers that are still catching up |
| **circuit** | A link that leads through full nodes, its *carriers*, which only copy its messages. Its two ends compare and pull along it, and believe nothing else |
| **claim** | A peer's fingerprint of one slice, noted because the peer may hold something there that this node lacks. Also the message in which a node names what it holds alone |
| **pull** | A request for a slice, less what a sketch or a filter says the sender has. It is *speculative* if the peer may have nothing new there |
| **filter** | A sorted, compressed list of 32-bit salted hashes. Not a Bloom filter |
| **backlog**, **catch-up** | All that a node has missed in a partition or an absence, and the pulling of it. The peers that send it are its *suppliers* |
| **replay**, **lane**, **landmark** | Fetching a backlog by following a peer's log. A lane is one cursor in one log, and no relation of the transport's lanes. A landmark is one transaction in 512, by its ID |
| **the stream** | Gone, for [the replay](decisions/replay.md). The way in which 0.2.1 pulled a backlog, slice by slice |
| **ready** | Of a node that has caught up after a start or an absence, and says so on `/readyz` |
| **deny** | To answer as if a transaction did not exist: by a 404, by `clock` for a repeat, or by a digest or a whole listing without it. A 503 denies nothing |
| **whole** | Of a node that has present proof that it lacks nothing, and so may say that a transaction is absent |
| **cover** | To see, range by range, that the node has admitted all that a peer held. Until then a range is *open* |
| **doubt** | What a node tells its peers of how far it is from being whole |
| **founding** | Of a node that catches up with nobody to vouch for it, while each peer's doubt counts as it stands. Afterwards a doubt [can only fall](decisions/common-start.md), unless it is *shown* |
| **debt** | Gone, for [gaps](decisions/evidence.md). What a peer had shown, and the node had not got, when that peer left |
| **call back** | Of a dialler, to visit a listener with which its link has ended, so that the listener can end its gap |
| **outline** | The answer to a terse probe: one fingerprint for each zone. Formerly, the part of a debt that was known only by such fingerprints |
| **unproven** | Of a stamp at which a peer that has gone may have held more. Nothing with it is called absent, or left out of a digest. A node tells its peers of such stamps by its *caveat* |
| **bypass** | To be linked with all other peers of a full one, its *sources*, and so not to depend on it |
| **unfed** | Of a node whose outbound peers are all behind, or unfed themselves |
| **pseudonym** | What a dialler calls itself at one listener, whatever its key |
| **stray** | A submission that no peer has sent a receipt for, and that is left to the repair |
| **sync peer** | A peer with which a returning node must have compared its whole pool before it is ready |
| **unverified** | Of a node that serves, but does not call older transactions absent, because a peer has not delivered what it showed |

## In both

| Term | Means |
|---|---|
| **owe** | A peer owes a transaction from when this node asks for it until the answer comes. Bitcoin Core says *in flight* |
| **in flight** | Still spreading through the network, so that honest nodes differ in it for a moment |
| **worth** | How many transactions a peer was the first to deliver (its *first copies*), in about the last quarter of a second |
| **window** | How many transactions a peer may owe this node at once: twice its worth, and a small *floor* that every peer gets |
| **insist** | To set a flag in a Hello, a Subscribe or a Pull, which says that the sender has no good alternative and should not be refused |

## In measurements and the journal

| Term | Means |
|---|---|
| **Kestrel** | The payments network for which Tidewire was made, of 60,000 nodes |
| **the contract** | The rules of the API and of time that were agreed before the code was written. [The API's page](../docs/api.md) and [the promises](../docs/promises.md) now have them |
| **the peak** | 7,000 transactions a second of about 400 B: the load that Tidewire is built for |
| **overhead** | The bytes that a node receives beyond one copy of each transaction, per transaction, without TCP/IP headers. A cost in B or µs is per transaction and node, unless it says otherwise |
| **delivery time** | From the client's OK until the *last* node holds the transaction. A bare *p99* is of this |
| **heal** | The time from the end of a fault until every node holds all that it missed. *Bytes for each gained* is what a node receives meanwhile, over the size of the transactions that it gains |
| **promise**, **aim** | What [Tidewire guarantees](../docs/promises.md), such as *the 10 s* for delivery at p99; and a tighter target of our own |
| **verdict** | One of [the checks on a run](../docs/testnet.md#what-is-judged), such as `ready` or `storm`. A run that fails it *breaks* it |
| **cut** | A partition, or the loss of one node's line |
| **wiped** | Of a node that restarts with an empty data folder |
| **sole holder** | The only node that has a backlog which all the others need |
| **siege** | An attack in which all of a node's peers but one are hostile. They *turn* if they relay well at first |
| **story** | A short test of the protocol, on a few nodes in virtual time |
| **the sweep** | Every scenario in the simulator over many seeds, *shrunk* to 40 or 90 nodes and 1,000 tx/s |
| **the search** | Simulations in which each seed draws its own network, load and faults |
| **first design** | The protocol up to `d40050c`, which scored its peers and used timeouts. [The second](decisions/second-design.md) is the present one |
