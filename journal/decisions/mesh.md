# The mesh at 60,000 nodes: the time was in the far links

**Status:** current.

- **The problem.** A payee waits for the last node, and the first design reached the last of 60,000 in 3.4 s at p99. The aim was 1.5 s.
- **The choice.** Each listener subscribes to two near listeners, and about half of them to a random one too. Subscriptions work both ways, and bodies are pushed to the nodes that only dial.
  Two more rules deal with distance: ask little of a peer until it has delivered, and send each new transaction first to a near, a middling and a far peer.
- **The number.** Those two rules took p99 from 1.83 s to 1.30 on 5,000 simulated nodes, with no shorter batches and no more subscriptions. 60,000 nodes take 1.51 s as the load steps from 100 to 7,000 tx/s, and 1.14 s over 20 s at 500 tx/s.

## How we knew

We had the simulator note from whom each node got each transaction, and print the path to the last node of the slowest. Nearly every one
ended alike: a few hops of 40 to 90 ms, and then **one request to a far peer that took 700 to 1,500 ms** over a round trip of 200 or 300.

A short ID is asked of one peer at a time. When the load steps up, TCP's window on a far link takes several round trips to open, and all that was
asked of that peer waits, while near neighbours get the same transactions and announce them in vain. Among 18,000 listeners, some one is always so placed.

## What was tried

The variants and the tracing are in `38ffee9`, and in no later commit. There the environment variable `K` chooses among them, by the names in brackets below. The first row is
`K=floor=32,rate=1.5,init=4,hi=0.75,pen=100,tol=150`, and each other row changes one thing from it. Times are p99 to the last node, and bytes are a listener's overhead.

    tidewire-lab sim scenarios/sim-kestrel.toml --set network.nodes=5000 --set warm_up=3s --seed 1    # and 2

| | Seed 1 | Seed 2 | Bytes | In the code now |
|---|---|---|---|---|
| That setting, in which a peer that has delivered nothing may owe 32 | 1.37 s | 1.40 s | 11.2, 11.7 | |
| It may owe 128, as before (`floor`) | 1.59 | 1.56 | 11.2, 11.7 | |
| It may owe 64 | 1.37 | 1.35 | 11.2, 11.7 | **Yes** |
| An origin must have had a receipt before it may push, as before (`init=0`) | 1.41 | 1.44 | 11.9, 11.9 | No. It may push four without one |
| The random link may be to any peer, as before (`hi=1`) | 1.44 | 1.41 | 11.8, 11.8 | No. The farthest quarter is left out |
| A small batch waits 200 ms, as before (`rate=0`) | 1.37 | 1.40 | 11.7, 11.6 | No: see below |
| An origin's first-hop peers are as far apart as can be (`spread=2`) | 1.31 | 1.29 | 11.2, 11.7 | In a weaker form |
| Every listener has a random link (`prob=1`) | 1.36 | 1.33 | 12.8, 12.8 | No |
| A batch leaves up to 15 ms early, when bodies have just come (`slack=0.25`) | 1.34 | 1.30 | 11.7, 11.6 | No |

- **The window's floor** is most of the gain. TCP delivers 64 transactions from rest in two round trips. What does not fit is left for the next announcer.
- **First-hop peers.** Anybody can be the farthest peer by answering late, and a first-hop peer [learns who the origin is](origins.md). So one is drawn from each third of the
  distances, which at most triples an attacker's chance. That gave 1.30 and 1.36 s.
- **The first four pushes.** Most origins submit too seldom to have earned credit, and their first hop cost three times as much. The price is up to four
  duplicates for each link that is made.
- **The last of a burst** crawled at 200 ms a hop, since a batch waited to be worth its frame. It now waits only as long as the recent traffic would take to fill it.
  That is unseen at p99 above, but 200 to 460 arrivals no longer came by the repair, and 4 s at 500 tx/s went from 1.10 to 1.02 s, for 1% more frames.
- **A random link always, and early batches,** buy their time with packets: 10% more bytes at listeners, and 8% more processor time there at 500 tx/s.

With only the lower floor, and no random link to the farthest quarter, 60,000 nodes took 1.62 s. With the first-hop peers, the pushes and the batches they took 1.51 s.

**Two collisions in one announcement** are beyond its checksum, and were left to the repair. On 1,000 nodes that made the slowest transaction take 2.3 s. The
receiver now asks for the announcement again by wide tags, and the slowest takes 1.2 to 1.3 s.

## Thin and distant listeners

In `sim-uneven.toml` a fifth of the listeners can upload only twice the load, and a tenth of the nodes are 600 ms away. The others took 1.9 s, against the usual 1.0.
Nodes stayed with a thin listener, whose standing queue did not show in their measure of lag, or went to a distant listener because it alone had a free slot.

| On 400 nodes, three seeds | p99 |
|---|---|
| Any peer with a free slot comes before any without | 1.82, 1.00, 1.34 s |
| Each slot that a full peer is short of counts as 100 ms of distance (`pen=100`) | 1.30, 1.65, 2.15 |
| **And a peer whose answers queue is left** (`tol=150`) | **0.88, 0.99, 0.84** |
| And a listener takes no more downstream peers while it has a standing queue (`close=150`) | 0.87, 0.93, 0.88 |

That last gains nothing at p99, and would let slow readers shrink a good listener, so it was left out. Its one merit is untested: a thin listener goes on
attracting newcomers, who each have to find out. Nobody leaves a peer for *reporting* that it is full, or attackers could empty honest listeners by filling them.

## The busiest listener

At 8 links the busiest of 300 listeners uploaded 2.66 times the mean, against a limit of 2.3. It had seven dial-only peers and three listeners downstream. A node may *insist* on subscribing to a full listener if it has no good alternative. A trace showed that nearly all who insisted did so
in the network's first second and a half, when only their one to three nearest peers had answered. Nobody leaves a peer for being full, so that lasted. Now a full peer is not chosen until its link is a second old (`aa3e9c5`).

    tidewire-lab sim scenarios/sim-thousand.toml --outbound 8 --rate 600 --warm-up 4s --duration 2s --seed 1    # 2 and 3

| | The busiest listener's upload over the mean, on three seeds | Why not |
|---|---|---|
| Before | 2.53, 2.89, 2.21 | |
| Each slot that a peer is short of counts as 300 ms, not 100 | 2.65, 2.89, 2.39 | No gain: there was no other candidate |
| Each slot that is taken counts as 15 ms | 2.29, 2.70, 2.21 | The same |
| A listener refuses beyond 12 slots | 1.90, 2.07, 1.89 | Where listeners are scarce, some nodes would have no upstream peer |
| A node that insisted leaves within 3 s if the peer is crowded | 1.77, 1.86, 1.74 | More state, and a report of being full would drive nodes away |
| **A full peer must have been linked for a second** | **1.85, 1.79, 1.85** | |

The p99 was 0.89 to 0.97 s before and 0.92 to 0.94 after. At 32 links the busiest fell from 2.02, 1.86 and 1.78 to 1.66, 1.73 and 1.80. On ten seeds of `peak.toml` at 3,000 tx/s, the mean p99 went from 0.75 to 0.77 s. The other variants were not committed.

## Wrong guesses

- **That a queue on the upstream link is the upstream peer's.** When all paths grew by 600 ms, the busy link showed it first, and nodes tried every peer in turn:
  8.6 s in `long-paths-some.toml`, against 3.2. Other peers are now judged by their last answer too, which gives 2.7 to 3.5 s. A listener on a slow line did the same, so a
  queue that its other upstream peers share is excused.
- **That any peer that returns receipts will do as a first-hop peer.** One that had fallen behind stayed a first-hop peer, and the origins' traffic held up its pulls on those
  links for up to 12 s, until it pulled the same slices elsewhere. At eight speeds of its line it got 81 to 244 kB of duplicates. Now that it is replaced, it gets 28 to 70.
- **That wide tags could replace the rule for repeated short IDs.** With 8-bit IDs, three stories failed without it.

[The figures of that time](../../results/archive/simulated.md#the-flood-at-scale) are archived, and [the results](../../results/archive/0.1.0/README.md#simulated-up-to-60000-nodes) have the present ones.
