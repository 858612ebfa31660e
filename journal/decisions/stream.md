# A backlog comes as a stream, and comparisons yield to it

**Status:** superseded by [the replay](replay.md), which keeps its priorities and its window. It had [later rules and figures](one-thing-at-a-time.md). It replaces the turns of [yielding](yielding.md), and the waits of `strain.rs` that [T7](../bugs/open/T7-heal-short-of-processor-time.md) and [T37](../bugs/open/T37-long-heal-collapses.md) describe.

- **The problem.** On a fifth of a core each, 80 real nodes took over 30 s to heal a cut of 90 s, and with a little less they never did. Most of their time went on finding out, link by link and slice by slice, what was plain from the counts.
- **The choice.** Three priorities: the flood, then the backlog, then comparisons. The backlog is asked for in runs of whole slices, from a few peers, oldest first. Meanwhile comparisons have one slow pace for all links together.
- **The numbers.** The aim was 20 s, and it is missed: the heal takes 31 to 36 s, and `c1710f9c` takes 29 to 42. The collapse that the stream showed at first is gone, and a run takes about 15% less processor time.

A *supplier* is a peer whose counts show a backlog. A *chunk* is one pull for a run of slices, with a filter of what the node has in each, so every release can serve it.
The rules head `pull/stream.rs`, as of `v0.2.1`.

## When comparisons yield

| State | It holds while | Effect |
|---|---|---|
| *Congested* | The node misses its deadlines by 150 ms in each second. Or most outbound peers' answers queue, which counts for 20 s by itself | Chunks get 6 s more before another peer is asked. Windows are at most 512 kB. Links that carry the flood are not used as suppliers if others will do |
| *Heavy* | The stream has much left, and brings 2,000 a second or the node is congested | One probe of the newest zone a second, and one pass and one proof in 2 s. Only the link of that pass goes into history. Ticks and batches are rarer |
| Both | | The node also refuses its peers' splits of its history. It still answers their probes by the tree, so they learn that it differs |

The slow pace outlasts the stream by up to 30 s while the node stays congested, since it is then serving those that are not done.

## Each step

One run each. *Local* is 35 real nodes on 7 cores of a machine that was busy with other work, so small differences mean nothing. *Full* is 80 real nodes on 16 cores of a quiet one, built without fat LTO. In the first two full runs a second network ran on its other 16 cores.

| Step | Run | Heal | New payments, p99 |
|---|---|---|---|
| The stream alone (`e2ef158c`) | Local, cut for 90 s | Not in 48 s | Never |
| Few comparisons while it flows | Local, 40 s, 16 outbound links | 15.2 s | 4.1 s |
| The same, once it brings 2,000 a second | Full | Not in 48 s, with 1.4 million `busy` | Never |
| Also while the node is short of time. One walk at a time, and peers' splits refused | Local, 40 s, 26 links | 97% in 13 s, and the last not in 20 s | 4.2 s |
| Early children wait only for older chunks | The same | 10.8 s | 3.8 s |
| | Full | 43.7 s, with 50,000 `busy` | 19.2 s |
| Queues count as congestion. Rarer ticks, and cheaper names and orphans (`e85f729d`) | Full | 35.4 s, with 4,700 `busy` | 11.8 s |

Counting queues as congestion was also measured alone, in the simulator, on two seeds:

    tidewire-lab sim scenarios/fleet-partition.toml --nodes 32 --outbound 8 --rate 500 \
        --set network.transaction_cost=14 --set network.cores=0.115

| | Heal | Bytes for each gained | Sketches | Stalled requests |
|---|---|---|---|---|
| Before | 44.0, 47.2 s | 1.67, 1.72 | 47,000, 37,000 | 4,500, 4,100 |
| After | 33.1, 36.3 s | 1.18, 1.16 | 4,100, 5,800 | 295, 270 |

## Results

Release builds of `515da845`'s changes and of `c1710f9c`, on a quiet machine with 32 cores of an AMD EPYC. Runs began 85 s apart on alternate halves of it, the old build always on the first. So each heal ran beside the next network's partition.

    tidewire-lab testnet scenarios/fleet-partition.toml --nodes 80 --set network.listening=0.45 --data-dir /dev/shm --seed 1

| 16 cores, seeds 1, 2, 3 | `c1710f9c` | With the stream | Aim |
|---|---|---|---|
| Heal, s | 41.9, 34.6, 29.4 | 30.6, 35.3, 35.7 | 20 |
| New payments at p99, s | 36.5, 7.6, 7.6 | 9.4, 9.2, 8.3 | 5 |
| `busy` answers | 0, 0, 0 | 26, 0, 0 | 0 |
| Bytes for each gained | 1.061, 1.054, 1.056 | 1.066, 1.070, 1.069 | 1.1 |
| µs for each transaction, whole run | 12.5, 11.8, 11.6 | 10.3, 10.5, 9.9 | |

The old column lacks every other change of this release too, so the last row is not the stream's own gain. The rest was run once:

| Case | Result | Aim |
|---|---|---|
| The same on 12 cores | Not done when the run ended after 48 s: the worst node lacked 45,000. New payments took 35 s at p99, and 1.1% of answers were `busy` | Done, and 10 s |
| `wallets-partition.toml`, 16 cores | 47.7 s, and 2.2 bytes for each gained | 30 s |
| Two cores make up 90 s with the example rule | 16.1 s, against 36.9 s for `c1710f9c` | 25 s |
| `tidewire-lab scale /dev/shm copy`, 11 cores | 702,000 a second, for 2.27 + 1.34 µs. The last half minute came in 0.7 s. The peers' p99 went from 182 to 177 ms | A million, 2.5 µs |
| The same with `--kill` | 746,000 a second, and 1.006 times the bodies downloaded | |

In a profile of a copy on another machine, the store's writer used a whole core, nearly all of it in `pwrite`. Copies to a real disk or over a capped line were not run.

**Next.** On seed 1 the mean node was all but done after 23 s, when the worst still lacked 157,000. Stragglers that were traced locally were mostly listeners. A node serves and fetches history in one queue, so letting it fetch first is the thing to try.

## Wrong guesses

- **"A faster way to fetch makes a faster heal."** With the stream alone, admitting its chunks took 3% of the machine, and comparisons and their claims about 28%. Comparisons counted as live work, so they went first, and they grow to fill whatever time there is.
- **"Yield once the stream is fast."** It worked with 16 outbound links. With 32, the first comparisons kept the stream from ever getting fast.
- **"A node knows that it is short of time by its deadlines."** A simulated node meets them while seconds of input wait. Its chunks then passed for stalled, were asked of others, and came twice.
- **"A child waits until its sender has nothing older."** That was the first design of `early.rs` (`e2ef158c`), with a list for each sender and three stages. A supplier that is fetching the same backlog leaves holes. One missing parent then held up 8 MB of children, which left at one slice in each round trip.
- **"An empty answer means that the slice is done."** It does not, from such a supplier.
- **"A link that comes up in a heal can skip its first comparison."** Two stories then showed a wrong 404, after that peer had left.
- **"Claims do no harm beside a copy."** They brought slices from all over 48 minutes of history, and filled the room for orphans. The last half minute then came last, after 18 to 34 s in place of 2.5. In one run the copy fell to some 20,000 a second.

## What it costs

- A peer that supplies 2,000 valid old transactions a second keeps a node's comparisons at the slow pace. Any supplier does while the node is short of processor time. What the flood has missed and only one peer holds then waits for that link's pass: up to 2 s for each link, unless that peer offers it.
- While a new node copies a long history at that rate, no comparison looks into what a supplier has yet to send.
