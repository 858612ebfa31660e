# On crowded processors, a heal's time goes to the backlog

**Status:** partly superseded. Its rules for the stream's suppliers went with [the replay](replay.md), and the rest now heed that. It continues [chains in a heal](chains-in-a-heal.md).

- **The problem.** With a fifth of a core for each node, chains took 33 to 47 s to heal ([T37](../bugs/open/T37-long-heal-collapses.md)).
- **The choice.** In a congested catch-up, new orphans are rationed, proofs wait, and windows are no wider than their paths need.
- **The numbers.** Orphans and hashing fell by a third or more. [Eighty nodes](#eighty-nodes) of the dev profile heal chains in 39 to 42 s, where `16d6c9c3` takes 55 to 57. That is still late.

## How it was traced

Each node printed its counters and suppliers once a second, and `perf` took call graphs. These are builds of the dev profile, on 7 cores of a virtual AMD EPYC whose other 25 were busy.

    tidewire-lab testnet scenarios/wallets-partition.toml --nodes 35 --outbound 14 --set network.listening=0.45 --data-dir /dev/shm --seed 1

The cores were full throughout. Yet the network admitted 760,000 a second at first, and half of that 20 s later.

| Fault | How large | Rule now |
|---|---|---|
| One new payment that could be admitted let its peer send 4 MB of orphans, and every other peer had a sample of its own | 2.2 million orphans beside a backlog of 11 million, and up to 97 MB at a listener. Filing and releasing them took up to 8% of all cores, beside fetching them | In a congested catch-up, each that is admitted pays for four orphans, and all peers share two samples |
| Nodes searched for proofs of what lost peers had held, in ranges that were still being filled | 2.5 to 5% of all cores | No search beside a heavy stream, nor while the congestion after it lasts |
| A late flood kept the stream to one supplier, though most of that flood was waiting for the stream | A listener gained 400 to 2,000 a second for 6 s, just before the end | Not while over 8 MB of orphans wait |
| A supplier that waits for a processor sends in bursts, which opened its window to 4 MB. The others' children then filled their room behind it | A node gained about 5,000 a second in place of 30,000, in a third of its seconds | Once children have taken half of that room, a window has at most 512 kB, and 4 MB for each second of its round trip |
| **The harness** had one thread for following all nodes, on under 8 cores | It saw 332,000 lacking at the worst node, when by their own counts that lacked 76,000. It did call those runs overloaded | A thread for every two cores, in place of four |

Copies that were fetched twice were 1 to 3% of the backlog.

## Each step

One run each. The machine's speed varied by more than any step gains, so only the counts mean much. They are for all nodes, in each second from the 4th to the 24th of the heal.

| Step | Orphans | IDs hashed, millions | Heal, s |
|---|---|---|---|
| Before | 65,000 | 6.0 | 35.1, 39.1, 37.4 |
| The first three rules, on a slower machine | 29,000 | 1.8 | 39.8 |
| All four | 41,000 | 4.1 | 41.3 |
| The same, with the harness's threads | 45,000 | 4.3 | 33.9 |
| The unchanged nodes with those threads, half an hour later and beside a build | | | 45.0 |

## Eighty nodes

`16d6c9c3` and `f6350b23` ran in turn under the newer harness, on a virtual AMD EPYC that did nothing else. Both scenarios ran at once, on 16 cores each. The harness called every run overloaded.
**These are builds of the dev profile,** which are slower than releases, so compare them only with each other. The newer has all changes since, not only those of this page.

    taskset -c 0-15 tidewire-lab testnet scenarios/wallets-partition.toml --nodes 80 --set network.listening=0.45 --data-dir /dev/shm --seed 1

| Seeds 1, 2, 3 | `16d6c9c3` | `f6350b23` | Limit |
|---|---|---|---|
| `wallets-partition`: heal, s | 54.9, 56.8, 57.5 | 40.3, 39.0, 41.6 | **30** |
| **delivery** at p99, s | 27.3, 34.1, 31.3 | 13.6, 14.8, 13.3 | **10** |
| Bytes for each gained | 1.56, 1.53, 1.55 | 1.24, 1.20, 1.22 | 1.5 |
| `busy`, % | 0.12, 0, 1.21 | 0.01, 0.04, 0.13 | **0.1** |
| `fleet-partition`: heal, s | Not in 48, not in 48, 44.5 | 37.0, 36.1, 40.1 | **30** |
| **fresh** at p99, s | 39.1, 27.8, 6.9 | 6.1, 6.1, 7.0 | 10 |

Limits in bold are missed. The late runs of `fleet-partition` are no regression, since the older build is later on every seed. The scenarios with three sides and with few holders were not run again.

**Next.** Listeners still take thousands of new orphans a second from the flood. In the last seconds, many suppliers each fill a few holes, and the nodes that have finished compare with those that have not.

## Wrong guesses

- **"The profile is flat."** It is by function. By caller, three faults stood out.
- **"Chains need wide windows."** Nodes whose windows were capped for want of time had the steadiest streams.
- **"The harness's figure is the nodes'."** In the third row they had the backlog after about 32 s.

## What it costs

- In a congested catch-up, a peer's new payments that do not descend from the backlog may wait for it, if they are under a fifth of what that peer brings first.
- Whoever keeps a node's stream heavy puts off its proofs for as long. It then refuses where it might have answered.
- A supplier of chains on a short path delivers less in one burst.
