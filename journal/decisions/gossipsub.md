# Measuring against GossipSub

**Status:** current.

- **The problem.** The [baselines](baselines.md) are our own models. A team that did not build Tidewire would more likely take GossipSub.
- **The choice.** Run its real code under our load and our checker, with its settings tuned in its favour.
- **The number.** Its leanest mesh costs 323 to 378 B and 25 µs for each transaction, against our 7 B and about 10 µs. But GossipSub delivered several times faster.

Tidewire's figures here are of the first design. [The results](../../results/archive/0.1.0/README.md#real-beside-gossipsub) have the second's. Commands and every run are in
[benchmarks/gossipsub](../../benchmarks/gossipsub/README.md).

## One harness for both

A harness of its own would have needed a second load, network and checker, each a place to be unfair (reasoned, not
built). Instead a small program takes `tidewire node`'s flags and serves four routes, and the test network needed no
change. The price is that its runs end in FAIL, for order and durability, which GossipSub never promised.

Reading the library showed defaults that would have made it lose unfairly. They were changed before the first run, so
their harm was not measured: a limit of 16 kB on control messages, when it sends lists of 110 kB at this rate; dropping
what has been queued for a second; publishing to every peer; and remembering IDs for a minute. Every node listens, since
the meshes of a few listeners would fill up.

## The wrong guess: that the lean mesh would carry the peak

An earlier measurement on 64 nodes, with another harness, gave the lean mesh 375 to 555 B with headers and 33 to 42 µs, so
we expected it to need 15 to 19 cores at 7,000 tx/s. It took all 32, and 39 to 48% of arrivals were missing. At 500 tx/s
its bytes are as expected, 434 to 486 B without headers, but it costs 160 to 187 µs.

We suspected the timer that the library sets for every message to every peer. `perf` on 8 nodes at 1,500 tx/s gave the
timers' thread under 5%, and found no one culprit: 38% in the program, 30% in the kernel, and 26% in libc, mostly
allocating and copying. That run cost 63 µs, on a crowded machine. The library flushes each message by itself, so the
cost may depend on how many share a wake-up, but **we have not explained the gap**. Another allocator was not tried.

Stopping there would have been unfair: anyone who met a cost for each message would put several payments in one. Bundled
for 100 ms, both meshes carry the peak, the lean one at 25 µs. 

## What it showed

| At 7,000 tx/s, three runs | Overhead | CPU | Memory | To the last node: p50 | p99 |
|---|---|---|---|---|---|
| Tidewire | 6.8 to 7.4 B | 9 to 11 µs | 40 to 42 MB | 1.2 to 1.4 s | 2.5 to 6.5 s |
| Lean, bundled | 323 to 378 B | 25 µs | 26 to 29 MB | 0.3 to 0.7 s | 0.4 to 1.2 s |
| Default, bundled | 1,817 to 1,953 B | 47 to 50 µs | 41 to 52 MB | 0.3 s | 0.4 to 0.6 s |

Tidewire wins on bytes and CPU. With the body counted, a lean GossipSub node moves 1.8 to 1.9 times as much, and a default one
5.5 to 5.8 times. GossipSub is several times faster, since it pushes where we announce and request (see [push](push.md)), and it
has no long tail: our slowest transactions took 9 to 15 s, and its took under 1.5. The lean mesh also needs less memory.

## Why our p99 here was so much worse than on the rig

The rig gave the first design 1.4 to 1.9 s. It starts its clock at the OK, and this benchmark at the making of a transaction, because GossipSub's OK means nothing. Between the two, a child waits at its node for a
parent that was submitted elsewhere. Here three transactions in ten are in families of up to six, and each member moves to another node half of the time, so the last waits for several floods in a row. GossipSub keeps no order, and never waits.

    tidewire-lab testnet benchmarks/gossipsub/scenario.toml --rate 3000 --warm-up 5s --duration 12s --seed 3 [--binary BUILD]

| p99, one run each on a busy machine | To the OK, with parents | From the OK to the last node | From making |
|---|---|---|---|
| The first design (`b743d6d`) | 1.63 s | 1.54 s | 2.30 s |
| The same with families at one node (`--set load.scatter=0`, 8 s at 1,000 tx/s) | 0.01 s | 1.65 s | 1.66 s |
| The second design | 0.62 s | 0.88 s | 1.13 s |

That accounts for the runs of 2.5 s. The one of 6.5 s was not reproduced. At that commit the repair took 6 to 8 s to bring what the flood had missed, and every descendant would have waited for that too.
