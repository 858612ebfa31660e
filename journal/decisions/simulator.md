# A simulator that holds 60,000 real relays

**Status:** current.

- **The problem.** Kestrel has more nodes than we can run, and a model of the protocol would only confirm our own beliefs. 60,000 nodes have 1.9 million links, and a rare bug must replay from its seed.
- **The choice.** Drive the real protocol code in virtual time, in parallel windows as long as the least latency, over one shared catalog of transactions.
- **The number.** 60,000 nodes take 507 s and 47 GB. On 40 nodes, overhead is within 1% of real processes', and delivery time within 7%.

The figures are of the first design. [Slow processors and TCP](sweep.md) came later.

## Time

Options, all but the last only reasoned about:

- **One queue of events on one thread.** Deterministic for free, but the run below took 6,200 s of CPU.
- **Optimistic parallelism with rollback.** Every relay would have to be cloned or undone.
- **Windows as long as the smallest latency** (12.5 ms), in which no host can affect another. Chosen. Each host has its own
  queue and its own stream of chance, and packets are handed over between windows in the order of their senders, so the
  threads cannot change a result. A test compares whole reports from 1, 3 and 8 threads.

The price is a barrier 80 times a virtual second, which hurts on a machine that is busy with other work.

## The pool

A map of IDs for each node would be some 80 B for each admission, or 34 GB here and 40 GB for 1,000 nodes at the peak for 70 s
(reasoned). But the load does not depend on how the network answers, so it can be made once beforehand. That gives an
immutable catalog, sorted by ID, which threads read without locks, and a node's pool is one 4-byte position for each
transaction. A node that has a whole slice uses the catalog's digest for it, which is exact.

I guessed that incomplete slices would be too rare to matter, and hashed them anew each time. At 60,000 nodes SHA-256 was
then 27% of the profile during the repair, because comparisons ask about the same unfinished slices again and
again. With each node remembering its last summary of them it was 3%.

## The network

Packets of 1,500 B would multiply the events for a catch-up by forty, so the unit is the transport's frame of up to 64 KiB.
Caps are fair queues, since the protocol relies on live traffic not waiting behind another link's backlog. My first window
was fixed, at what the narrower cap passes in a round trip. That would let four links that share a cap queue 0.4 s each, far
more than TCP does, so before measuring anything I replaced it with one that closes when its bytes queue, as in the test network.

## What it costs

`tidewire-lab sim scenarios/sim-kestrel.toml --seed 1` took 507 s, 6,200 s of CPU and 47 GB, on 32 cores of which other work
had more than half. More than half of the time went after the flood was over, in the protocol's own comparisons and sketches.

Another allocator (`mimalloc`) saved 22% of the CPU at 2,000 nodes, and used 21% more memory. That would have brought
60,000 nodes near the 64 GB that we allow, and would have changed the node too, which is the same program. Not taken.

## How far it is from real processes

One run of each, with `scenarios/peak.toml --nodes 40 --outbound 8 --rate 2000 --duration 30s --seed 1`, and nothing tuned to fit:

| | `tidewire-lab testnet` | `tidewire-lab sim` |
|---|---|---|
| Overhead, all nodes | 9.46 B | 9.40 B |
| of which the transport's frames | 2.17 B | 2.18 B |
| To the last node, p50 | 696 ms | 650 ms |
| To the last node, p99 | 942 ms | 891 ms |
